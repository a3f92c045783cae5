# Falling behind, and catching up

## Problem

On one machine the full load ran at once. On 4-core VMs with TLS it did not, and three
different things each kept a cluster behind once it had fallen behind. None showed in a
benchmark that never falls behind.

## Handshakes fed on themselves

With 20,000 probes connecting at once, the nodes spent 56% of their CPU on TLS handshakes and
acknowledged less than the load a minute later. Thousands of runnable handshakes delayed the
open streams past their one-second timeout. Those senders reconnected to another node, were
forwarded, and reconnected again to the leader.

| Option | Judgement |
|---|---|
| Limit the rate of accepted connections | Not built: after a failover, 6,700 probes must be back within seconds |
| Drop the post-quantum key exchange | Not built: it gives up security for a constant factor |
| Handshakes take turns on half the cores; a sender waits for a node that answers others; senders move to a new leader one attempt in eight | Kept. The same run then held 5M flows a second, with acknowledgements at 85 ms p99 |

Under overload handshakes came back, at 20% of the CPU, because a sender tried another node
after every third refusal. It now stays with a leader that refuses.

## A late count read from the disk

The leader's cache held 16 MB of entries, about 0.7 s. A worker that was later than that read
each entry back with direct I/O, more slowly than entries arrived. The lane was on a core only
45% of the time, yet ingest refused for being behind. A leader now holds entries until they
are counted, up to 112 MB.

## Nothing settled after a failover

With one of three nodes killed, settling stopped for good and the disks filled within three
minutes. The new leader's first pass read every block from the disk on the lane that counts,
and a pass keeps one lease position, so windows could not settle past its start. With the disk
nearly full, indexes were no longer kept, which made every later pass as slow.

Blocks are now fetched on other lanes, a pass gives way to a newer one after 3 s, and blocks
that hold settling back get half of the time. In the same test, settling stayed within 20 s of
normal and a node held at most 18 GB.

The wrong guess was that a share of the *blocks*, one in four, would keep the oldest moving. A
block without an index costs far more than one with, so the share has to be of time.

## A lagging replica slowed every query

An answer reads all shards at the same moves, so shards that are ahead leave some out. With 28
logs that took an eighth of all CPU, and after a zone came back its nodes read their own
lagging replicas. Each move's opposite is now worked out once, and a node reads the leader
while its replica is 3 s behind. Query p99 through a zone's loss was 6.5 s before and 0.44 s
after, but the first run also had a third of its readers asking the nodes that were cut off.

## Left

A dead node's log went whole to one other node, which could not carry both. [Slots now move by load](balancing.md).
