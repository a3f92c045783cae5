# Making a flow cheaper

## Problem

[Over a whole cycle](whole-cycle.md) a flow took about 660 ns, and the target is about 350. With the labels mended, no stage had over a sixth of that.

## How it was measured

- **`perf record -p` overstates the scheduler.** It stops and starts a timer at each switch of a thread, and in a VM each costs an exit. `perf record -a` does not.
- **The VMs' speed varies by up to twice from minute to minute.** One build counted a block in 56 ns a flow at best, and in 99 at the median. So a *pair* below is two
  builds side by side on one 8-core VM, each with `bench --rate 2500000 --queries 100 --progress stated --warmup 35s --duration 65s`. With stated progress, windows settle
  and the labels work within 20 s. That leaves out corrections, and doubles the share of what is paid by the second. Pairs differ by about 3% from noise alone.
- The join's rows are `BenchmarkCount`, with all four builds at once on each of four VMs. They give the mean of the medians.

## Changes

| Change | Gain by itself | |
|---|---|---|
| Perfect hashing of the listed addresses, in place of groups of four (776bcc7) | 103 to 91 ns a flow in the join | Kept |
| A chunk's hops as one column. The labels' filter is prefetched and has cheaper masks, and samples are drawn by gaps (03dce53) | 91 to 80 | Kept |
| The index is placed by short loops, with products for shifts (6e8df12) | 80 to 79 at the median, and 57 to 53 at best | Kept |
| The leader stores each batch's checksum, so followers never read its flows (58fcc66) | 5 ns, by the profile. With the three above, +10% in a pair | Kept |
| A beat of 40 ms, and not 20 (207b685) | +8% in a pair | Kept. The median acknowledgement went from 17 to 28 ms, and its p99 from 30 to 51 |
| Huge pages for the whole heap (ff75feb) | −8%, 0% and +10% in three pairs, then +6%, +8% and +1% in three more. [A question](callers-cost.md) takes 18% less | Removed after the first three (da27257), and put back |
| A flow log's snapshots a quarter as often (36c0c69) | About 8 ns, by the profile | Kept. A restart reads up to 512 MiB of each log again |
| Followers read entries into the memory of those that they have applied (ef0c193) | 0% at first, since a shard's small frames threw the spares away | Kept once that was mended |
| With that, a step's queues and rows are used again, and ready streams are fetched together (9c0271c, d4bc1d2) | +5% in a pair, all three together | Kept |
| A large append waits 2 ms for the beat's others, and 64 segments are kept for reuse (71476a9) | −1% and 0%, with slower acknowledgements at p99 | Removed |
| A correction prefetches its memo too | Nothing, in `BenchmarkOutage` and `BenchmarkSecond/churn` | Not kept |
| Timer slack of 0.3 to 4 ms, for Go's monitor thread or for all. It was switched each second in two running clusters | Wake-ups fell from 3,900 a second to 1,900. CPU did not fall | Not built |
| `GODEBUG=schedtrace` with a huge period, which keeps that thread at its slowest pace | +5% in one short pair | Not kept. It frees a processor from a blocked call only after 10 ms. With saturated disks, two of three runs fell to a fifth of the flows per CPU-second |
| The IEEE checksum for frames, which Go works out with AVX-512 | 23 GB/s against 21 | Not built |

### Perfect hashing

A table is made for the addresses that have leases then. A key falls on a place and in a group, and each group has a byte that shifts its keys to free slots.
Later addresses probe on from there, so ids never change, and the indexes that hold them stay good. A table is made anew once such detours have cost about as much as that does.

The wrong guess was that the join waits for memory. Its simple loops all ran at about five instructions a nanosecond, on cores that other guests share.
So what counts is instructions: a shift by a variable takes three without BMI2, and a bounds check two.

## Where it stands

Over a whole cycle, c0ff25c takes 444 ns a flow where 0.2.0 takes 467. The target is then 311. This is one profile of a calm stretch at the full load, with stated
progress, on an 8-core VM. It is from before the work on the shards and the questions, and the correction's figure is from a redeploy at half the load.

| Stage | ns a flow | Budget | Tried |
|---|---|---|---|
| Receive and reply | 114, of which the kernel has 83 | 105 | Streams are fetched together |
| Replicate, sync and apply | 104 | 80 | The beat, stored checksums, frames used again, joint syncs |
| Scheduler and monitor thread | 35 | 30 | The beat, timer slack |
| Look up and count | 62 | 55 | Perfect hashing, one column of hops |
| Index | 38 | 30 | Shorter loops |
| Correct | 2 in calm; 73 | 25 | Prefetching. Nearly half is `pread` |
| Shards | 22 | 15 | [Seeded windows](applying-steps.md) |
| Queries | 36 | 25 | [A tenth less](callers-cost.md) |
| Labels | 15 | 20 | |
| Garbage and snapshots | 8, with no snapshot in the stretch | 15 | |

An idle cluster takes 0.18 cores on such a VM, which would be 36 ns of each flow. Quiet groups still send their own heartbeats, and that is the next thing to try.

## Not built

These are estimates from the profiles.

| Design | Would save | Why not |
|---|---|---|
| One loop for each node | About 14 ns, if it halved the wake-ups | A wake-up costs about 20 µs, and the timer slack above showed no gain from half as many. The loop must not wait for a disk or a state machine, so it could not take the applies |
| Dense numbers for known hops | About 10 ns | The lookup costs 12, and spares only the queues, the sort and the filter. Both ways of counting would stay |
| Chains of flows by address, in place of the sorted index | About 50 ns | It needs the whole index mapped and in memory, 3 GB a node. Once that is paged out, each flow is a read of the disk |
| Followers that take the leader's state, and apply no batches | About 25 ns | A new leader would first read and apply seconds of entries |
| No copy of a proposal | 4 ns | Raft clones each, and its flow control counts the clone's size |

The kernel's read and reply for each batch are 80 ns of each flow, in this release and the last. The floor has 65 of them too.

## After claims, targets and the kinds of record

9bd2616 alternated with 0.4.1 on 32 cores, with `leasemap bench --rate 5000000 --duration 120s --close-delay 2s --seed 5101`. All six runs were exact, with no refusal.

| | 0.4.1 | 9bd2616 |
|---|---|---|
| Million flows per CPU-second | 1.47, 1.21, 1.31 | 1.08, 1.20, 1.29 |
| New edges at p99, in ms | 786, 809, 720 | 908, 763, 786 |
| Questions at p99, in ms | 28, 49, 30 | 101, 41, 39 |
| Growth of memory, in MiB a minute | 159, 200, 157 | 226, 224, 324 |

The host was short of CPU in the new code's first run and the old code's second, so the cost of a flow is undecided. Memory grew faster in every run, and nobody has looked for the cause. These runs are shorter than a cycle, and sent no witnesses.
