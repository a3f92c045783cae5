# A probe counts only what it saw

## The problem

Release 0.5.1 listed fourteen wrong answers, losses and dropped packets of the probe. Most came from earlier fixes, in which a probe worked out something that it had not seen.
Three votes gave a datagram its direction. Probes exchanged hashed names through the cluster to learn of a second router, a load balancer, or a firewall that had dropped a masqueraded datagram.
Each had a bound beyond which it was wrong again, and the wait for the last of them made a stop take 7 s, in which nothing was counted.

## The rule

A call is counted by the probe of its caller, or else of its callee, or else by the one router that is declared to count for the caller's range. All else is a witness.
Only conntrack gives UDP a direction, and only if nothing contradicts it. No good record cancels a failed or undirected one.

## Options

Those with no numbers were judged by reading.

### Two routers

| Option | Verdict |
|---|---|
| Each router decides alone, as in 0.5.1 | The first router has the same packets and settings whether or not a second has a probe, so [no such rule is right](bugs/paths-5.md). It counted 20 calls of 10, with a notice |
| A declared router stands in for its callers' own probes | Every other probe would only witness them, with no new message. But a call that stays within the subnet passes no router, and would lose the count that its callee's probe gives today |
| Only the callee's probe and a declared router ever count | A node that rejects outside callers at a Service's address, and every NAT gateway, would lose its counts until it had the flag |
| **The cluster grants ranges, and tells all probes** | A machine that stops or masquerades a call is the last to see it as its caller's, so it still counts, unless another probe has that caller's range |

The cluster refuses an overlap by leaving it out of its answer. An error would have stopped the audit, and so that probe's progress. The oldest request wins, so a probe that starts never takes a range from one that has it.
A router counts only once it has been granted its range, which leaves its first seconds to witnesses and a notice.

One double is left. A declared router counts a call at a virtual address, a later router changes only its destination, and the callee's probe can't tell it from a direct call. The later router gives a notice.

A bridge whose ports may all be guests' at first kept counting with no declaration, since four tests of bridged guests lost their counts otherwise. It and a gateway that masquerades then counted 20 calls of 10.
Leaving the calls that pass a probed gateway mended that only for the bridge's own subnet, and only for the first gateway. So the case is deleted, and those tests declare their callers.

A range has one router, so a caller's second gateway at first counted nothing, not even what it masqueraded. But a frame that has the caller's own hardware address has passed no router, and no later one sees a call that is stopped or masqueraded.
Only a bridge can have counted it before, so a declaration says whether its machine is one. Going by the subnet alone was not built: a router may pass a call back onto the link that it came from.

A probe of an earlier release counts what it routes, whatever is declared. So nothing is granted while one runs. A notice in place of that would have left the double.

Calls that were left to a router were at first not audited. When its probe stopped, the others went on leaving them until their next query: 38 of 80 counted, with no notice. They now get one.

### The direction of a datagram

| Option | Verdict |
|---|---|
| Votes, as in 0.5.1 | Three fixes each left a story in which a server was counted as its client's caller |
| Conntrack, checked by the ports and by who spoke first | It turns TFTP round, whose server answers from a new port. So a socket's earlier call to that address contradicts an entry too |
| That, believing an entry whenever it is read | Seed 4 of `TestServerThatPushesNeverBecomesTheCaller` failed: a paused probe found the entry that a later push had made |
| **That, with no entry that is read over 30 s late** | It gives `flows_lost` too. Otherwise a long pause would take new exchanges out of the totals with no notice |
| Have NFLOG attach each packet's entry | It would keep those counts, and those in other zones. Not tried: each packet would take more of the kernel's queue |

At first each probe reported what it could not direct, so a server with no conntrack was a possible caller of a client whose own probe counted the calls. Now the probe of the end that was heard first speaks for the exchange.
The other sends a plain witness of what it receives, and nothing for what it answers. If each has heard the other first, both witness, and both ends are possible callers. No port is needed for that.

Users lose the counts of UDP other than DNS that conntrack does not track, and those of an exchange whose server has remade its entry. Both ends are then possible callers.

### Matching

A translated witness dropped every row on its hop, and so hid the only record of a masqueraded datagram that another machine had dropped. 0.5.1 got round that with 550 lines of names between probes.
Now a translated witness has its call's outcome, and drops a failed witness only if it has failed too. Nothing drops an undirected row. Users lose the guest's name on such a failure, which names its machine.

Sealed windows can't change, so control logs the time before which windows had closed at the upgrade, and `recompute` takes it. The harder part was the outcome. 0.5.1 accepted a failed translated witness, and counted it as good.

| Option | Verdict |
|---|---|
| Count the failures of all translated rows | A late lease after the upgrade would retract a failure that the shard never had |
| Count them from the logged time | The join reads control's view at its own pace, so it might count a record under one rule and retract it under the other |
| A fifth mark | It takes a bit from every record of the join's index |
| **Marks that 0.5.1 refused:** translated and failed, with no mark of a witness | No stored record has them, so every old one is retracted as it was counted |

### Hooks

The kernel drops all queued packets when any hook goes. A table with an owner goes with its process, and one with none is lost to `nft flush ruleset`.
0.5.1 switched from the first kind to the second when it found a queue empty, which a busy one never is. Linux 6.9 has tables that have an owner and outlast it, if they are made so. Older kernels get one with no owner. Since 0.6.1 [all do](saved-firewalls.md).

A killed probe's rules must not work for ever, so each hook first looks for a set's element, which expires. A short life would lose what a paused probe now reads late from its queue, so it lasts an hour.
The cost of that lookup was not measured.

### Ports in a row

The caller's probe asked once, so a call ended at the second of two published ports. Now each backend is offered to the follower as a new callee, by the rule that decides whether any call waits. So a pod costs a further wait only if its port is new or is published somewhere.
Having the middle machine wait, and state the last backend, was not built: two that forward to each other would hold each other's progress. The middle machine's notice is gone, so a caller of 0.5.1 gets none until it is upgraded.
A datagram's mark is its sender's socket, which the middle machine's masquerade changes. So that machine states the new mark beside the old, and the caller asks the next one for it.
Such a call takes 9 bytes of a statement in place of 5, so a NodePort with several backends follows about 7,000 masqueraded samples at a time, not 12,000. Handshakes take no more.
Working the new mark out at the caller fails under `--random-fully`, and a hash of the datagram's bytes fails when two machines sample different ones.

`TestCallsAreFollowedThroughPublishedPortsOfAndFromProbedGuests` then failed in two runs of two, and passed in two of two before. The host's notice was there, but the caller's probe had given a true one too, and an answer words only the first.
By reading, it does so if the stopped guest had forwarded that port within about 16 s, whatever this rule does. The test now calls a port that was not used before, and wants the same words.

### A datagram in a queue

One that has not passed after 3 s was failed, though a queue let it through later and it was answered. No wait is long enough for every queue. But the kernel says how many packets wait in each.
If some did after the datagram's first second, it may be among them. It is then a flow that has not failed, and a failed witness, as is one that another machine's firewall drops. Beside queues that are empty it is failed as before.

### A connection that hangs

One sample with no answer shows nothing, since the answer may have found its gate shut. Two of them, of which the later has data that was sent by the first, are a retransmission.
That gave a failed witness at first, dated at the retransmission. But the callee's address may have a new tenant by then, and `TestMapEqualsWhatTheFleetDid` got a failed possible caller of a service that nobody had called.
The connection is older than that tenant's lease, so the row is false in every history. The witness is gone, and k-27 is open again.
[A later rule](unanswered-calls.md) adds the time at which both ends last spoke, by which the join finds its tenants.

## Limits

In each row the two histories give the same inputs. The scenes are in `test/known/lanes`, and assert the answer.

| Id | One history | The other | The answer | Scene |
|---|---|---|---|---|
| k-26 | A machine with no probe calls | Its guest does, and it masquerades that | The machine, which stands for whatever is behind it | `unprobed-masquerade` |
| hosts-2 | A guest makes 10 calls a second to a dead neighbour | It makes 50 | A failed possible caller with no count, and a notice | `dead-neighbour` |

A second reader confirmed those two, and refused three more, whose histories give some probe different packets. The held datagram has been mended since.

The caller's half of paths-3 was offered as a third. A machine with no probe serves a port, or forwards it, and its caller's card [carries the same packets](bugs/paths-3.md).
The edge ends at the machine, which was called in both, and the backend's answer warns. `never-probed` in `test/known/paths` asserts that.
A second reader refused it. The caller's answer is the one that a probed machine gets for a port that it serves, so it claims the first history, and no test asks for more.

| Id | What tells the histories apart |
|---|---|
| paths-7 | The backend's probe sees the calls that a balancer passes on |
| packets-1 | The router sees each call, and the callee's probe counts those that reach it |

A guest's first calls that its host counts too are no limit, and stay open. An outage at a dead neighbour now stays ongoing. But the guest may forget the hardware address before enough calls
have failed for one: in six runs of `dead-neighbour-seems-over`, two had no ongoing row.

## Tests

`truth_test.go` in `agent/internal/probe` has two generated tests. One plays exchanges against a model of conntrack, and one plays calls through three routers.
On 0.5.1, with the line for `--counts-for` taken out, they fail at seeds 19 and 1. A third plays exchanges between two probes, with and without conntrack and masquerade.

`test/known/lanes/mixed-fleet.py` ran once for each of the seeds 6301 to 6310, on a busy machine. The first three have no fault, and were exact with no notice on both builds.
The others kill, pause or stop probes, and no window differed without a notice. Its leases are static, so it can't show a wrong tenant, only a wrong pair.

| Build | Calls | Windows | Exact | With a notice | Flows | Unattributed | On a wrong pair |
|---|---|---|---|---|---|---|---|
| 0.5.1 | 33,169 | 108 | 67 | 68 | 30,488 | 0 | 0 |
| With the rule | 33,169 | 108 | 67 | 64 | 30,487 | 0 | 0 |

## Fine points of what is reported

A flow's source is the opener before NAT, and its destination is the one after NAT. Loopback, link-local and multicast addresses are left
out, and so are broadcasts, and the outside of a VXLAN or Geneve tunnel. A call to `127.0.0.1` that NAT sends elsewhere, as to a NodePort, is the machine's own. So is its call to a Service's address that is bound on one of its links.
One from a guest or another machine that NAT sends to loopback ends at this machine.

| What happens | Flows |
|---|---|
| A TCP handshake ends within 3 s | One |
| It is refused, or no answer gets back to its opener in 3 s | One that is `failed`, however often the SYN is sent |
| This machine stops a SYN, its answer or a datagram: by a firewall rule, as kube-proxy does for a Service with no ready pods, or because conntrack is full | One that is `failed`. A firewall may hold it for 3 s, as in an NFQUEUE. If packets are still waiting in one then, a datagram is not failed, and gets a failed witness |
| A UDP or SCTP exchange starts | One, which is `failed` if an ICMP error comes back within a second. With no reply it is not failed |
| A DNS query goes to UDP port 53 | One for each query, which is `failed` if it has no answer in 3 s |
| Packets from both ends of a TCP connection get through this machine's firewall, keepalives included | One in each `--sweep` (5 s, and at most 30 s). Progress may trail by that much |
| The client goes on sending other UDP, or SCTP | One in each sweep. Through NAT, it is `failed` once none has got through for a sweep |
| A guest asks in vain for the hardware address of a neighbour on its bridge, so that no call leaves it | None, but a `failed` [witness](../docs/answers.md#witnesses-and-undirected-flows) in each window |
| The opener of a TCP connection sends data again a sweep later, with no answer | None, but a `failed` witness, if the probe heard both ends in the last hour and neither address has changed hands since. It remembers the last 25,000 connections or more |
| A connection is idle, or otherwise only one end of a TCP connection sends | None |

The probe leaves out its own failed attempts to reach the cluster.

The client of a UDP or SCTP exchange is the end that began it, and an exchange ends after 10 to 20 minutes of silence. The sender of a DNS query is always the client. Otherwise only a conntrack entry
gives a direction, which the exchange keeps while it has no entry. An entry is not believed if:

- its client's port is in a lower class than its server's (under 1024, under 32768, and the rest);
- the probe heard the other end first, or that socket has called another port at this address, as with TFTP;
- the probe could read it only after 30 s, as in a pause. That also gives `flows_lost`.

Any other datagram is [undirected](../docs/answers.md#witnesses-and-undirected-flows): it is in no total, and each end is a possible caller of the other.
So it is with UDP other than DNS that conntrack does not track in its default zone. But if the end that was heard first has another probe, that one decides, and this one only witnesses that end's datagrams. If such a datagram fails, and nothing says that it is a reply, its sender is a possible caller that has `failed`.
