# What a node's death costs

## Problem

On 33 machines at 50M flows a second, losing one node delayed new edges by up to 31 s, and
corrections by a minute. It was reproduced on eight 4-core VMs at 1.6M flows a second each,
with TLS, three zones, `--rebuild-after 30s`, and one node cut off after 115 s. The tunnel
between the VMs takes about a core of each, so a node is 55% busy before anything fails, and
the one that leads two logs is saturated.

## Profile of the node that inherits

| Finding | Evidence |
|---|---|
| The log changed leaders twice | Rebuilding the dead node's copies put the second replica first, whoever had won the election. At 30 s another node began the whole failover again |
| Its probes all came at once | 5,600 new connections in 3 s. Handshakes were 19% of the CPU in the first 8 s, and joining 30% |
| Corrections starved | Each block waited twice behind queued counts. The pass read 5 MB a second of 2.4 GB, and settling fell from 110 s to 189 s behind |
| Indexing is slow even unhindered | About 200 ns a flow on these VMs, for 170M flows |
| Copies are not the cause | Once load had moved off the node, answers stayed within 1.3 s of the flows while it sent them |

## Changes

- **An heir.** The roster names the follower with the least to do. It stands after 0.8 s, and
  the other 0.4 s later. Repair keeps whoever leads. Commands name their placement rules, so
  old entries replay unchanged.
- **Senders spread.** One that loses its node goes to any other, which forwards. It moves to
  the leader with one attempt in 32, not one in 8. Handshakes fell to 6% of the CPU.
- **Forwarding waits for a sign of life,** so it finds the new leader before the roster does.
- **Sifting.** A block without an index is filtered by its address columns, and only flows that
  may have a changed address are joined. That took about 37 ns a flow in its first form. One read
  in 32 builds an index, and the next block is read meanwhile.

## Results

Each row is one run with a new seed, and every final window of each was exact. The second row
also has slot moves by load and a faster join, which were made at the same time, so its gain is
not all from the changes above.

| One of eight lost at 12.8M | New edge: p99, worst | Correction: p99, worst | Worst to final | Refusals | Full copies after |
|---|---|---|---|---|---|
| Release 0.1.0 | 4.2 s, 5.5 s | 116 s, 128 s, and 5 missed | 174 s | 25,779 | 117 s, when the load had ended |
| All but sifting (7f55dc1) | 1.1 s, 3.4 s | 33 s, 59 s | 120 s | 62 | 88 s |
| Sifting, no reading ahead, and an heir chosen by leads before copies | 1.2 s, 4.5 s | 16 s, 26 s | 108 s | 99 | 72 s |
| All (93dbe06) | 1.2 s, 3.0 s | 9.4 s, 20 s | 106 s | 1,619 | Over 97 s |
| All, losing the control leader (23e9230) | 1.1 s, 2.7 s | 4.4 s, 8.5 s | 105 s | 18 | Over 118 s |

| Three of eight, a zone, cut off for 50 s at 6M | New edge: p99, worst | Correction: p99, worst |
|---|---|---|
| All but sifting (7f55dc1) | 1.4 s, 2.8 s | 21 s, 34 s |
| All (23e9230) | 1.6 s, 3.1 s | 8.2 s, 13 s |

## Not done

| Option | Judgement |
|---|---|
| Slow the copies while their sender is behind | A rate below the logs' growth never finishes, and the copies did no harm once slots had moved |
| Resume TLS sessions across nodes | Resumption still makes the key exchange, which was over half of a handshake |
| Followers keep an index | It would triple the cost of joining, all the time |
| Shorter elections | They take 0.8 s. A false one costs a minute of sifting |

The wrong guess was that a new leader's empty address table mattered. Filling it took 0.4 s.

## Left

- The worst new edge is about 3 s, not 2 s. The worst acknowledgement is 2.1 to 3.1 s, of which a
  sender's own timeout is 1 s.
- Sifting reads up to 300 MB a second for about a minute. A slower disk makes corrections later.
- One node took in two logs at 45 MB a second each, against 25 MB a second of growth, although their senders
  had CPU to spare. In another run the tunnel lost 2% of such a stream's bytes, which may be why.
- Placement looks at every member for every group on each roster command. That is the square of
  the cluster's size, but only when something changes.
