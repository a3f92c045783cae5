# No probe hides a call

## The problem

A probe discarded each call that it took to be another's to count. Whenever that guess was wrong, a caller vanished: behind a load balancer (probe-8,
fleets-2), a resetting bridge (packets-1), a stopping probe (old-15) or a moved guest (wires-1). Where it doubted the other probe it counted the call as well,
which doubled it or made it fail (packets-4, frames-8). Each find had been given a mechanism. Probes sampled handshakes and stated their hashes as
IPv6 addresses, routers compared blocks of callers, and progress waited up to 2 minutes for other probes to speak.

## The rule

Every call that a probe concludes gets a record: a flow if this probe counts it, and a witness otherwise. `TestNoProbeHidesACall` checks that on 5,000
generated paths, on which any machine may lack a probe, masquerade the call or stop it, and the ranges may be wrong. With right ranges it also
requires one flow at most, and no other caller.

| Question | Choice | Other options |
|---|---|---|
| Keep the check against the probes' stated ranges? | Yes, but only for notices, and progress never waits for it. Witnesses are matched by service, so they can't show that half of a service's calls are missing, or that some count twice | Deleting it would have made those silent. Judging as a window closes needs each doubted address in the flow logs, and was not built. The price is that a notice can follow finality |
| When is another probe too late (old-11)? | Once leases no longer keep the call's window open, in a fleet of any size | The limit of 2 minutes existed only because progress waited |
| Where does the reason go (taps-7)? | With the notice, on the calls' own windows | Saying it as the probe's present state marked every window since |
| A guest with its own probe (old-15, wires-7) | Its host only witnesses its calls while the cluster says that probe runs. What both counted before that gets a notice | This was once rejected because a wrong answer hid calls. Now it only makes them possible. Treating a quiet probe as running would leave a dead machine's address uncounted |
| Two routers between machines with no probe | Each applies one rule to the addresses, which picks the first router or the last | Leaving a call to any next hop in `--probed` still doubles it across an unprobed router. The price is that a router in the middle only witnesses |
| A stopped probe's published ports (wires-5, lists-9) | The caller asks whether each callee is such a machine. An address ceases to be one when a running machine routes it to a guest | Stating guests' routes used to vouch for their calls. They now have a flag that vouches for nothing |
| A veth with a route to a gateway (feeds-6) | It leads to a guest if the machine's way out is no veth | On a machine that is itself a container it may be a second card, so those calls are only witnessed |
| Keep holding calls to published ports (agents-10)? | Yes, and a witness shows each at once. Only the caller's machine knows who is behind its masquerade, and only the other knows the backend | Never waiting would delete some 1,500 lines. But each NodePort call would end at the machine, and the backend's only caller would be a possible one: the caller's node |

## Direction and outcome

A late reply and a new call are the same UDP packets, so the memory of exchanges could only choose which to get wrong (agents-5, agents-9). Conntrack alone
draws a server as a caller once it loses an entry, and ports alone do so for a server on a high port (wires-11). A direction now needs both. Believing the ports
where conntrack has no entry would have kept untracked traffic in the totals, but it draws an NFS client on port 800 as the callee. The price is that gossip is in no total.

TCP is now sampled at the last hook, after the firewall (wires-14). An earlier try at the hook before source NAT failed, since conntrack can't find a connection by its real ends
if both are translated. After all NAT a packet's ends, reversed, are always a key of its entry. So no second gate is needed.

## Wrong guesses

- A translated witness was first dated a second before its call, to cover the other machine's clock. A container that had been leased 0.2 s before the call then had
  the masquerading node as a possible caller, since the earlier time named no tenant. It now has the call's own time, and those for adjacent windows are further records.
- Undirected datagrams were first sent once for each pair of addresses and window. By reading, that hides an address's next tenant, so the sender's probe sends each sample.

## What can't be known

| Bug | The missing fact | What the answer says |
|---|---|---|
| probe-19 | Only a bridge's port tells the two tenants apart. Rules at the IP hooks can't read it, and can't share a set with a bridge's table. Opening the gate from the probe would race with the first datagram | A notice, when the kernel hears a gone tenant's hardware address on a newer link while its gate is shut |
| wires-3 | Frames that skip the IP hooks have no conntrack entry, so they have no direction. Turning the hooks on would put them through the firewall. A second set of gates in the bridge's table could give undirected pairs, and was not built | `probe_blind`, with the setting |
| feeds-22 | A probe with bounded memory must stop reading if its disk does. It now takes 100,000 records before it waits, where it took 10,000 | `flows_lost`, with the number |
| probe-20 | The kernel drops queued packets when any hook goes, and will not take a table's owner off. The probe now swaps its tables for unowned ones once it finds a queue empty. No call makes that check and the swap atomic | `flows_lost` for the swap |

## Cost

A machine with 250 calls a second from 3,500 pairs of addresses sends 0.255 witnesses for each call (`TestBusyMachineRepeatsItsWitnessesOnceAMinute`). If nearly every call is
between a new pair, it sends one for each. A masquerading machine adds about 1.2 for each callee and window, by arithmetic.

With 20,000 machines, of which 200 have stopped, a node takes 91 ms in each round of 10 s to index their addresses, and 0.16 ms for a query with 3,500 callees
(`BenchmarkMachines`, one run on a busy machine). At 250 queries a second that is about 0.07 cores for three nodes. A first version put every guest's range in a map, and took 258 ms and 76 MB a round.

First calls to a machine's own process (agents-10) took 6.7 to 8.5 s to count once progress no longer waited. An answered handshake needs no allowance for a SYN that is sent
again, which gave 3.3 to 5.6 s. Reading the machines each 2 s in place of 3 gave 3.6 to 4.0 s, in six calls. The witness showed after 0.4 s.
- Moving the TCP sample to the last hook cost it the kernel's timestamp, which NFLOG gives only up to the forward hook. A repeat was then dated as it was read, up to a second late. On a crowded machine two fleet tests lacked their last repeats, and an address's next tenant could have got them. A repeat now takes the time up to which the queue had been read before it.
- A datagram's direction was first asked of conntrack as it was concluded, a second after it passed. If a Service's backends changed in that second, the entry was gone, and a plain call became undirected. The entry is now read as the datagram passes.
- With progress no longer held by the audit, `TestCallsAcrossMachinesCountOnceWhileNodesFail` failed in 3 of 9 runs, against 0 of 12 before: some calls to a published port ended at the machine. The logs fit a paused node that stores an old description over a newer one, while the probe's progress vouches for it. Queries are now numbered, and the log keeps the greatest. Then 20 of 20 runs passed.
