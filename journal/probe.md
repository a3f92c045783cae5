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

The price is rules in the packets' path, at about 1 µs each; [the manual](../docs/probe.md#cost) has the figures. A set with a timeout lets
one packet from each end through in a sweep, so the probe's work follows connections and not packets. Conntrack is asked about one
connection at a time. Where it met a connection midway, the direction is a guess, so that flow is reported as lost and not drawn.

## Who reports

| Option | Problem |
|---|---|
| Always the caller's machine | Callers with no probe vanish |
| Always the callee's | Masqueraded callers become their node, and calls to the outside vanish |
| The cluster drops duplicates | NAT changes the addresses and ports, so the two copies don't match |
| **Probes announce whose calls they report** (759c359) | Calls wait a second or two, and every probe hears every announcement |

Only the last was built. Its cost grows as probes × announcements, at 1 µs and 100 bytes each after a change of leader. By that figure,
5,000 machines with a route for each of 150,000 pods would need over ten minutes. Probes would have to ask only about the addresses
that they see. Until then a probe that is out of touch says so in its windows.

## Wrong guesses

- **A call need wait only 3 s for announcements.** A change of leader can take longer, and a new container's call would count at both ends.
  Calls that need news now wait 30 s, and the fault test starts containers while nodes fail.
- **Removing the rules at exit is enough.** A killed probe left them, with conntrack on and nothing to guard its size. The tables now have
  an owner, so the kernel removes them. The library can't set that flag, so the probe sends that one message itself.
- **The guard always runs.** It shared a loop with sending, and a full spool stopped both.
- **A loss lies before the newest flow of the request that reports it.** A probe that is behind loses packets that are later than anything it
  has sent. The notice now reaches on to the sender's clock.
- **Calling `Lost` after a restart is enough.** The notice was on the window of the restart, and not on that of the missed calls. It has to
  reach back to the source's previous progress.

## How it is checked

A fleet in network namespaces has two probed machines and one without, with bridges, DNAT, masquerade, pooled and half-dead connections and
reused addresses. Its programs record what they did, and the final map must equal that, flow for flow. A second test pauses and kills each
node in turn under such traffic, and about 12,000 calls each count once.
