# The probe

## The problem

A flow is charged to whoever held its addresses at its time, so a probe must know who sent a packet, and when. Release 0.2.0 read
conntrack's events, and dumped its table every 5 s. On real kernels that had these faults:

- A callee's keepalives refreshed the entry of a caller that had vanished, and the address's next tenant got a false, final edge.
- A call across two machines counted twice, and a masqueraded one also as a call from the node.
- Calls that the machine's own firewall rejected were never recorded, and with no rule that used conntrack, nothing was.
- 200,000 entries took 494 MiB.

## What to read

| Option | Result |
|---|---|
| Conntrack's events and timeouts (0.2.0) | The faults above. A timeout does not say which end sent |
| Its counters for each direction | Not built. They are off by default, exist only on entries made since, and still need the dump |
| eBPF | Not built. It needs more than `CAP_NET_ADMIN` |
| **Headers that nftables copies to NFLOG** (f91b48f) | 87 to 92 MiB with 200,000 busy entries. It sees rejected attempts, and each end's packets apart |

The price is rules in the packets' path, at about 1 µs each; [the manual](../docs/performance.md#other-figures) has the figures. A set with a timeout lets
one packet from each end through in a sweep, so the probe's work follows connections and not packets. Conntrack is asked about one
connection at a time. Where it met a connection midway, the direction is a guess, so that flow is reported as lost and not drawn.

## Rules with no conntrack

Any `ct` expression turns conntrack on. Release 0.3.0 had such rules, and a guard that took them out when the table was 90% full. A stopped
probe guards nothing: its table filled, and 32,250 of 411,308 connections failed.

| Option | Result |
|---|---|
| Use `ct` only where conntrack is on already | Not built. The kernel does not say whether it is, entries outlive it by five days, and our rules would keep it on after the firewall had gone |
| **Gate by addresses and ports, and ask conntrack over netlink** (20c8500) | Asking turns nothing on. A packet costs 1.2 to 1.3 µs, against 1.0 to 1.3. At 50,000 attempts a second the process takes 0.53 cores against 0.49, as every SYN is now copied twice |

Without `ct`, a rule can't tell a datagram's direction, or that it is the first. So both ends are sampled, and the probe decides:

- **Direction.** Conntrack's is a guess after an entry is deleted. Sockets that have been called are remembered as servers, and where the ports
  contradict conntrack the call is lost and not drawn. Going by ports alone would turn round the clients that NAT gives a low port.
- **Rejection.** ICMP errors are rate-limited, so 0.3.0 failed 6 of 60 in our test. A missing conntrack entry would also fail `notrack` traffic.
  So a second gate copies a datagram as it leaves the firewall, and one that is never seen there has failed. A ticket for each copied packet,
  keyed by its source, was considered first: a server's one socket would pile dead entries into one hash chain.
- **DNS answers** pass no gate. The query's gate and the answer's open a round trip apart, so a busy socket's sampled query would fail.

## Who reports

| Option | Problem |
|---|---|
| Always the callee's machine | Masqueraded callers become their node, and calls to the outside vanish |
| Probes announce whose calls they report (759c359, release 0.3.0) | Every probe hears every other. At 1,000 probes a change of control's leader blinded all. A machine's Docker bridge hid a real caller in its range |
| Both ends send, and the cluster decides | Not built. It doubles the flows, and NAT keeps the copies from matching |
| A probe holds a call, and asks whether its caller has a probe | Not built. It needs no settings, but a slow or cut-off probe then makes others count twice |
| **The caller's machine, with a list of probed ranges** (20c8500) | No fault changes a count. A wrong list would hide callers, so it is checked |

Published ports have [their own entry](published-ports.md).

### Checking the list

Comparing leases with probes would cost nothing for each call. But it would warn of every database and Service address that never calls, and miss callers
with no lease. So each probe asks about the callers that it left out. Its own ranges are stored with its source in the flow log, and every node reads
them all, so control's leader has no part in it. A range is stated only once a call has left from it unmasqueraded, which keeps Docker's bridge out.

These are single runs of `BenchmarkFleet`, with 20,000 probes, on a VM with a load of 30 to 200 on its 32 cores. So they are high, and rough.

| Step | Result |
|---|---|
| Sorted ranges, searched | 56 ns an address, or 452 with a route for each pod (`BenchmarkTable`) |
| A bitmap for IPv4 | 12 and 9 ns. Building takes 8 and 29 ms, down from 35 and 272 |
| An entry for each probe's ranges (20c8500) | A start together took 24 s, and 13,484 probes wrongly said that a caller had no probe |
| Those entries batched, and 30 s of patience after a start (40c7a6c) | All were stored in 6 s, and none was wrong. **1.2 to 1.3 cores** at a query each 10 s, with any pod calling any machine |
| A query each 50 s (a5145b0) | 0.52 cores |
| Addresses as gaps (9a8dc35) | Smaller bodies, and no faster look-ups. Not measured alone. With 3,510 callers a machine, 0.19 cores |
| A query each 80 s (8a0d03a) | 0.16, 0.25 and 0.28 cores in three runs. With any pod calling any machine, and a route for each pod, 0.39 |

We guessed 30 µs for a query, and measured about 500. A lone HTTP request finds its goroutine asleep and its memory cold. So fewer queries mattered
more than faster look-ups, and progress can't wait for them in a large fleet. In the last profile, serving HTTP took 0.14
cores, of which look-ups 0.03, and waking idle threads about 0.06, which a busy node would partly save.

### The query on the flow stream

A profile of 79bab2c, in a run that took 0.32 cores with 3,510 callers, had 700 µs for each HTTP request and 130 µs for each close of a connection that had only asked
for the routing. The floor is 250 queries and 5M addresses a second: a read, a write and 1 ns an address would be about 0.02 cores. The VM lost 20% to 30% of its
time to its host throughout. Only the figures below were taken, so no step's gain in the whole fleet is known by itself.

| Step | Result |
|---|---|
| The query goes on the stream, and the first connection is closed (51f86c6) | In profiles, 90 µs a query with 3,510 callers, of which look-ups are 35. A probe has one connection less |
| Varints decoded without branches (71d5c0a) | 9 ns an address, from 17 to 34 (`BenchmarkTable`) |
| Runs of low halves, looked up a /16 at a time (e3b8856) | 4 to 5 ns there. In the fleet's profile 3, from 19, for 2 bytes an address and not 1.4 |
| A large fleet asks on the second (da066df) | Not measured alone. With the above, 0.14 cores in each case |
| A bitmap for probes that have just begun (92c5779) | The nodes' work in a start's first 40 s fell from about 160 core-seconds to 50. No change afterwards |
| Listings are read in place (1c7c8b2) | Half of a node's garbage was their copies. Not measured alone |
| Cached verdicts | Not built. Where any pod calls any machine, 5% of a query's addresses were in the last |
| Keeping the table while no probe changes | Not built. It would gain in the benchmark, and not in a fleet whose pods change |

With any pod calling any machine, before the last step, the profile had 0.06 cores for reading the logs' listings, 0.06 for queries, and 0.03 for the
logs' and the stream loop's passes over all sources. **An aim of 0.08 is missed there.** The next step would be to list only the machines that changed.

The idle cluster takes 0.2 to 0.3 cores, and that moves with the machine's load by more than the check costs. So the benchmark also compares with a cluster beside it.

It found these faults:

- One attempt at a node that had died since the last query started the 30 s of patience, so a notice came after 114 s. One failure no longer does, and a stale answer does (c5e8195).
- A sender with no batches stayed with a dead node, once its retries were further apart than the router's suspicion (3734fa7).
- Every probe's first query about published ports went to each node in turn, and kept its connections. They filled the nodes' files (a91f468).
- **Not cured:** patience is a fixed 30 s, and a dozen machines that state their ranges later than that make most of the fleet say `probe_blind`. It happened at a load of 100
  with 79bab2c (387 probes), and at 190 and 395 with a91f468 (nearly all). The nodes know that probes are still arriving, and should say so.

## Wrong guesses

- **Removing the rules at exit is enough.** A killed probe left them. The tables now have
  an owner, so the kernel removes them. The library can't set that flag, so the probe sends that one message itself.
- **A loss lies before the newest flow of the request that reports it.** A probe that is behind loses packets that are later than anything it
  has sent. The notice now reaches on to the sender's clock.
- **Calling `Lost` after a restart is enough.** The notice was on the window of the restart, and not on that of the missed calls. It has to
  reach back to the source's previous progress.

## How it is checked

A fleet in network namespaces has two probed machines and one without, with real kube-proxy, bridges, masquerade, pooled and half-dead connections and
reused addresses. Its programs record what they did, and the final map must equal that, flow for flow. A second test pauses and kills each
node in turn under such traffic, and thousands of calls each count once.

The restart stage first missed calls because it took an ended probe's progress, which is the end of a window, for the new run's.

## Fine points of the probe's rules, cost and corners

It keeps nftables tables named `leasemap`, in the families `ip`, `ip6` and `bridge`. They copy packet headers to NFLOG group 7400. They change,
drop and queue no packet, and no packet waits for the probe. It changes no kernel setting.

- **It never turns conntrack on, or keeps it on.** It only reads the entries that kube-proxy, Docker or a firewall have the kernel make.
- **It never removes its hooks,** since the kernel would then drop what waits in any NFQUEUE. A probe that stops leaves the tables empty, and the next run fills them again.
  To remove them for good, run `nft delete table FAMILY leasemap` for each family.
- **A killed probe's rules go idle within an hour,** since they work only while a set has an element that the probe renews. A probe that is paused for that long gives `flows_lost`.
- **Its tables have [no flags](saved-firewalls.md),** so a firewall that is saved with them loads. After a reload the probe puts them back within a second, with `flows_lost`.

These are single runs of `go test -C agent ./cmd/leasemap-agent -run '^$' -bench .`, as root, on a shared 32-core AMD EPYC virtual machine with
Linux 7.3. The last row is from `TestProbeFitsItsManifestWith200000BusyEntries`.

A witness costs the nodes [about what a flow does](earlier-figures.md#witnesses). A machine with 250 calls a second from 3,500 pairs of addresses sends about seven for every ten calls. It
sends more if most calls are between new pairs, or if it masquerades them.

Checking the ranges costs the nodes too, and the figures here and above are those of release 0.4.1. `go test -C agent ./internal/probe -run '^$' -bench Fleet` starts 20,000 probes together, which see 5M calls a
second over IPv4 and without TLS, and then kills control's leader. These are single runs of its four parts on a 4-core VM each, against three nodes on an 8-core VM that took no flows.
No probe went wrongly blind.

| Callers of each machine | The nodes' cores beyond an idle cluster's 0.18 | In the first 20 s |
|---|---|---|
| 3,510 pods | 0.03 | 2.2 |
| Any of 360,000, each with a route of its own | 0.07 | 3.0 |

The aim is under 5% of what [the Kestrel load](../docs/performance.md) takes, or about 0.12 cores.

- A machine that is itself a container, and bridges only veths, can't tell which ports are its guests'. It needs `--counts-for` to count the calls that cross that bridge between addresses with no probe.
- No large fleet has been measured in which most machines call or forward published ports. Each that does makes a request every 2 to 10 s.
  A forwarding machine's description has 5 bytes for each call of the last 80 s or more, up to 64 KB.
- A call is followed through up to nine machines' ports in a row, with one more wait for each. The first call to a port of another machine's own process is a possible caller until that machine's probe has said that it does not forward the port.
- Undirected datagrams are not followed through a published port. Their sender and the forwarding machine are possible callers of each other.
- If a published port moves a running UDP exchange to another backend, and the exchange ends within a sweep, its last flow may count for the earlier backend.
- A machine's containers and virtual machines are those behind its veths, and behind taps that have the `vnet_hdr` flag, as hypervisors' do.
  Any other tap leads to other machines, as a VPN's does, while a program has it open.
- A bridge of veths with a default route in another table leads to other machines, unless the rules pick that table only by its guests' addresses.
- If the main default route is missing, or leads through a veth or a bridge of veths, the machine may itself be a container. That link and any veth with a gateway then lead to other machines. The calls of containers there are only witnessed.
- A witness names the tenants that its addresses had at its own time. If one changes hands before the next witness is due, only the check of the ranges shows that tenant's uncounted calls.
- If two services have counted calls in a window, witnesses don't show that some more went uncounted. The check of the ranges does, except for some calls through a load balancer.
- A call to a published port ends at its machine, with no notice, if that never had a probe, or is a guest whose probe stopped before its host's started. An answer about the container's service warns with `callee_unprobed` if it has no caller, and is on no probed machine or on one that got its probe later, or the range is from a backup. It also warns beside callers while a machine that is leased as `node:NAME` has no probe. So does a list of callees, or of all edges, with an edge that ended at such a machine before it got a probe, for as long as it is leased. The [known issues](../docs/known-issues.md#running-the-probe) have this and the probe's other wrong answers.
- If a failing UDP stream outside conntrack's default zone gets a backend in the middle of a sweep, it may have one more failed flow.
- A server that speaks first after 10 minutes of silence, or after the probe's start, begins a new exchange as its client if conntrack has lost the entry and its port is in no lower class than the other's.
- A DNS answer that comes in fragments may count though only the first arrives.
- The tests use real kube-proxy in `iptables` and `nftables` mode. They cover neither SCTP nor a kernel with IPVS or flowtables.
