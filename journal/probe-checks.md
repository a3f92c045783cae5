# What witnesses can't show, and who began a UDP exchange

The fixes and their measurements come from the work that was set aside.

## The problem

[The probe's rewrite](probe-witnesses.md) closed about 17 bugs and opened ten that release 0.4.1 did not have. Fifteen scenes on two machines showed those and two older ones. The
rewrite had also loosened or dropped the tests that would have shown most of them. There were three causes.

## Direction

The rewrite wanted conntrack and the ports to agree, so two ports of one class never had a direction. That put a server on port 51820, a port from Docker's `-P`, a client
with a wide port range and all gossip outside the totals (paths-1, 2, 4). It also believed no ports without an entry (paths-4, 12).

| Option | Verdict |
|---|---|
| Keep the rule, and list every undirected datagram as a possible call | No wrong edge, but ordinary services have no count, which 0.4.1 gave them |
| Go back to 0.4.1's | It hid a call that looks like a reply (agents-9), drew a late reply as a call (agents-5), and called its doubts losses (wires-11) |
| Believe conntrack, the ports or memory unless another contradicts it | Once a server speaks first after a flush, its client's stream is undirected for as long as it lasts. 0.4.1's test requires that flow |
| **Weigh the three. Drop a reply only if nothing calls it a call** | Built. A doubt is still undirected |

Each of the three has one vote. At first the ports and a remembered call could weigh 2, which [turned some edges round](bugs/lanes.md).

A server that pushes after all three have forgotten sends the same packets as a one-way client. The probe calls that a new exchange, as 0.4.1 did.

Some of a pair's datagrams can still be undirected. A flow of that pair used to account for them, which hid the short count and any failure. Now only one in the same window does, for which the probe gives a notice. It also sends a failed witness beside an undirected call that fails.
A failed measure for undirected rows was not taken: after an upgrade, a correction would subtract failures that were never added, which stops a shard.

## Counts

Witnesses are matched by service, so they show a caller that nobody counted. They can't show a count that is short or doubled. The rewrite had deleted the checks that could.

| Option | Verdict |
|---|---|
| Have exactly one router count, by what each can see | Tried on paper for the first router, the last, and the dialled address. One router can't know what NAT or a firewall does at the next. Each rule either doubles some call, or leaves a lone gateway's calls uncounted |
| Give every record its connection's identity, and join them | It is a shuffle of every record, and about 4 bytes more for each |
| Count witnesses, and compare them with the flows | Two probes sample a busy connection at different times, and busy probes thin their witnesses. Healthy pairs would differ |
| **Take back 0.4.1's checks, as one more assumption of the audit** | Built. A probe states a name for the calls that it counted on their way to an unprobed address, and one that may be second asks |

Routers that go by the addresses alone never double a call, so only one that counts for another reason asks. Two first routers that share a caller then get no notice, which in 0.4.1 they did.

The rewrite had left a call uncounted on a bridge of veths with a gateway, where any port may be a guest's, and its tests had been given a card in place of the veth. That probe now counts the call, and asks. The tests run both ways.

Progress again waits until a call is judged and its notice is stored (paths-11). That is the only rule under which a kill can't lose the check. It had been dropped because a first call to a machine's own process waited
for that machine's progress (agents-10). That machine now states how far it has come after each new caller.

A call that leases keep open was at first exempt, so that a stalled lease source would not make sound probes look stuck. Under the Kubernetes source that is every call with no probe. With a lease source paused
for 57 s, two windows were final with 50 of 100 calls 7 s before their notice. After a kill they never got one. Release 0.4.1 marked them both times.

| Option | Verdict |
|---|---|
| Hold progress for every such call | One caller with no probe would keep its callee's probe 75 s behind for good |
| Wait only in the first 2 minutes, as 0.4.1 did | A probe that is cut off as a new pod first calls gives others a needless notice |
| **Hold progress, and wait only on a sign of a probe** | Built. The signs are those first 2 minutes, and a probed machine's route to the address. No wait passes 2 minutes |

A notice for calls before their probe began now ends at that beginning. It used to cover all calls until the judgment, so two probes that started a moment apart marked 40 s.

A fleet of over 2,500 probes asks as seldom as each 80 s, so its notices could follow finality, and a kill lost them.

| Option | Verdict |
|---|---|
| Hold progress there too | A probe that is 20 s behind gets a warning, and calls to its published ports wait for its progress |
| A second progress in each batch | A batch has no flag left, and every one would grow |
| A second progress in each query | 250 more writes a second, and it is known only one query later, which doubles the wait |
| **State once how far the checks may trail, and hold progress only beyond that** | Built. The log closes that far behind the probe, and marks that time if the run never says that it has checked it |

The pace of queries had followed finality, which now follows the pace. So it goes by settling and `close-delay`.

Two real probes ran beside 20,000 sources that only described a machine and sent heartbeats, with leases 95 s behind. One was killed after a doubled call. Before, that window was final with no notice, and now it has `flows_lost`.
Finality trailed by 97 to 106 s before, and by 103 to 113 s after. With prompt leases and a short `close-delay` that was 7 to 17 s, and 10 to 19 s. These are single runs. `BenchmarkFleet` was not run again.

A first version asked for the reason of a balancer's name in the table of least names. A name that had since been replaced then got a router's reason, which the fleet test showed.

A host now follows a call to a guest's published port if that guest has a probe (paths-6). It also follows any call that it masquerades, for the translated witness alone (paths-9).

## The time of a repeat

The kernel stamps no packet at the last hook, where TCP is sampled since wires-14. So a pause of a second lost every repeat (paths-8).

| Option | Verdict |
|---|---|
| Sample at the end of the forward hook | It has a stamp, but conntrack can't find a connection by the ends that it has there |
| Date a repeat at the start of the pause | The tenants are right, but after a long pause the window is not |
| An nftables `limit` that copies ten packets a second | It takes a lock for every packet |
| **A gate that copies one received segment in each 100 ms** | Built. Every received sample then follows a stamp that is at most 100 ms older |

## What can't be known

**A port on a machine that never had a probe (paths-3).** The caller's probe sees the same packets whether that machine serves the port or forwards it. A notice for every callee in `--probed` with no probe would be
right by the flag's meaning. But the default is every private range, so one managed database would mark every window of a sound fleet.

A host gives a notice for calls to a guest whose probe it has seen stop, until that address is on a newer link. A first version missed the calls before the host had heard of the stop, and its fleet test failed in one run of two. Those calls now wait for an answer too. The cluster can't do so, since a pod that has a removed machine's address looks the same (lists-9).

**A call through a load balancer with no probe and no route, beside direct ones.** The backend gets the same packets either way, so only a comparison with the caller's probe can tell.
A handshake has a sequence number that both see. A stream has none: each probe samples another packet, and one source port may serve several callees. Comparing handshakes at 20,000 probes would take,
by arithmetic, millions of lookups a second, and a new description from every probe at every query.

## Smaller rules

- A sampled datagram is copied again if NAT changed its destination, so one that the firewall then stops has its backend (paths-10). The first version deleted a set entry for each sample. Deleted entries stay in their
  bucket until they are collected, so a socket's 900,000 datagrams took a test from 30 s to 369 s. The entries now only expire, and it takes 31 s.
- A guest with no route is stated only for as long as its link exists (wires-1).
- A quiet machine keeps its address against a newer one (lists-10). Callers already go on without it unless it has forwarded that socket.
- A query to loopback is known by its sender once NAT has changed its port (lists-12), and the routing table names the broadcast addresses (packets-13).

## Fine points of which probe reports

A caller with no probe is counted by the callee's probe, or by an earlier one whose machine stops or masquerades the call. A guest that runs a probe of its own counts its own calls and its containers', once its host has heard of that.

**A router counts only for the callers that it is given.** It only witnesses the other calls that it passes on between machines with no probe.

```sh
sudo leasemap-agent probe --dir /var/lib/leasemap-probe --unprobed 10.8.0.0/16 --counts-for 10.8.0.0/16
```

Give `--counts-for` up to 64 ranges of callers whose calls pass that router. It then counts those that are dialled to an address with no probe. Another gateway counts only those that it gets straight from their caller, and stops, masquerades or leads to a guest; it leaves even those if the first machine bridges other machines' frames.
The cluster refuses a range that overlaps one of a probe that started earlier, until that probe stops or is retired. It grants none while a probe of 0.5.1 or earlier runs. A probe whose range is refused, or not yet granted in its first seconds, witnesses those calls and gives `probe_blind`.

A probe witnesses a new pair of addresses and port at once, and again in each window. A machine that
masquerades also sends a *translated* witness of each callee in each window, with the call's outcome, so that it does not seem to be a caller itself. It stays a possible caller for the undirected datagrams that it masquerades.

A datagram that another machine's firewall drops is a good flow and a failed witness. If it was masqueraded, that witness names the machine that did so, as a failed possible caller.

**Wrong counts get a notice.** Each probe [tells the cluster](../api/probed.go) its machine's addresses, and asks about those that it has seen: each 10 s
in a fleet of up to 2,500 probes, and up to each 80 s in a larger one. A window gets `flows_lost`, and `probe_blind` with an address, if a call there was left to a probe that
was not running, or may have counted twice. Wrong counts that get none are [open bugs](../docs/known-issues.md#running-the-probe).

A window is final only once its calls have been checked, or else with a notice. The check allows other probes 30 s to
start or reconnect, or up to 2 minutes while the window still waits for leases. Over 65,536 addresses of one kind between two answers give a notice, even if the ranges are right.

## Fine points of the notices

| Notice | Cause | Remedy |
|---|---|---|
| `flows_lost` | The probe was not running, or an address in `--probed` had none | |
| | It fell behind, or its spool was full, and the kernel's queue overflowed | Give it more CPU, `--buffer` or `--spool` |
| | A packet that the kernel did not stamp waited over a second, so its time is unknown | Give it more CPU |
| | It fell over 30 s behind, so conntrack could no longer give a datagram its direction | Give it more CPU |
| | A UDP stream's Service changed its backend again before the probe could ask where a datagram had gone | |
| | A datagram may still have been in an NFQUEUE when the probe had to conclude, as over 16,384 waited or the next sweep had come. Or another of its stream was ahead of it there | |
| | A UDP stream's Service changed its backend, and conntrack tracks it outside its default zone | It ends when that stream pauses for a sweep |
| | Conntrack missed the start of a busy connection, or does not track it in its default zone, so its direction is unknown. Each end is a possible caller of the other | It ends with that connection |
| `probe_blind` | The ranges are wrong for the address that it names | Change `--probed` or `--unprobed`, or start a probe there |
| | A call can't be followed through a published port | [See above](../docs/probe.md#published-ports) |
| | Calls to a dead neighbour on a bridge go on failing inside their caller, where they can't be counted | It ends with that outage |
| | The cluster has not granted a range of `--counts-for`, or a probe counted or left a call before it heard that a router's had begun or ended | Give each range to one router |
| | A router has counted a call at a virtual address, and a later one leads it to a probed machine, which counts it there | Take that caller out of `--counts-for` |
| | A guest's own probe has just started, has a new range, or was paused or cut off, and its host counted the same calls | It ends at the host's next query |
| | An address has a new tenant with the last one's hardware address. If that sends UDP from the same fixed port, it is missed for up to a sweep | Give each container a hardware address of its own |
| | Over 25,000 calls had no answer in 70 s, so a SYN that is sent again may count twice | |
| | A VXLAN or Geneve link is in another network namespace, as Docker's overlays are, so the calls inside are missed | |
| | Conntrack is off. TCP connections show only as they open, and UDP other than DNS is undirected | Set `nf_conntrack_max` well above the machine's connections, and add a rule that uses conntrack, such as `ct state new counter` |
| | A bridge keeps its packets from the IP hooks, so only TCP handshakes are seen on it | Load `br_netfilter`, and set `net.bridge.bridge-nf-call-iptables=1`. The firewall then judges those packets too |
| | Frames cross a bridge with a VLAN tag, and are kept from the IP hooks likewise | Set `net.bridge.bridge-nf-filter-vlan-tagged=1` too |
| | IPVS or a flowtable is in use, so long connections may show only as they open | Run kube-proxy in `iptables` or `nftables` mode; remove the flowtable |
