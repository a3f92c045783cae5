# Changing credentials under load

Release 0.2.0 read its credentials once. A change meant restarting every node and probe, and all certificates expired on one day.
The options below were weighed by argument; only the chosen ones were built.

## Noticing a change

| Option | Against it |
|---|---|
| SIGHUP alone | Nothing sends it when a Kubernetes Secret changes |
| File events, through fsnotify | A Secret changes by a swap of links, network disks send no events, and an event comes in the middle of a copy |
| **Read the files twice a second** | Seven small reads |

A set counts once two looks agree. That does not stop a copy that stalls, and the start of a list of tokens is a valid list that revokes
the rest. So a made list says in its first line that it has a last one. A test cuts a node's token and PEM files at every byte.

## Open connections

Checking only new connections would leave a leaked token its stream for good. Closing all at each reload would make 20,000 probes
shake hands at once. So the side that dials moves first, while both old and new are trusted: a peer link between two writes, and a sender at its
standby's next random check. When the old credential goes, only stragglers are left to close.

## What spreading the expiry showed

The client took any certificate error as final. With certificates that expire apart, one expired node would have failed requests that
the others could answer. An expired certificate now sends it to another node.

## Result

`TestEveryCredentialIsReplacedUnderLoad` replaces four tokens, three certificates and the authority on three processes, under 18 senders on three
transports. In three runs of 9 s, none of 8,779 batches of 200 flows was refused, and two were retried.

In one run on a busy shared machine, `leasemap simulate` played 2,000 probes at 100,000 flows a second while its token, the certificates and the authority
were replaced. All 10.5 million flows were acknowledged, with no refusal. The last stream left the old token about 25 s after the file changed.

## Fine points of a change of credentials

A node refuses a removed token at once, and closes its open streams at up to 1,000 a second. A request in progress, such as a backup, goes on to its end.

If another tool makes your tokens, have it write a node's `ROLE.token` with one a line, as `NAME: TOKEN` or bare. Each needs at least 16 characters.
Replace such a file by renaming: a node can tell that a list is cut short only if `leasemap credentials` wrote it.

A certificate lasts 15 to 27 months. Up to 13 hosts expire at least 30 days apart, and more are spread over a year, so a missed renewal costs one node.
Nodes that share one directory, as in the Kubernetes manifests, expire together. `status` and an alert warn 30 days ahead. Once a certificate has
expired, its node fails `/readyz`, and peers and clients go round it.

A node then closes any link from an old certificate within about a second, and a client any connection to one within 30 s.
