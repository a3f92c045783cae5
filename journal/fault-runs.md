# Runs of the fault test

[Promises](../docs/promises.md) has the rules and the commands. This is what the long runs found.

## Release 0.2.0, on separate machines

Each node had a 4-core VM, with TLS, `--slack 6s` and `--close-delay 3s`. The checker ran with `-to` and `-heavy`. Five nodes also took 2.5 million flows a second from `leasemap simulate`, and the final total equalled all that was acknowledged. The faults, often at the control leader, were power cuts of one node and of all, kills, pauses, full and one-way partitions, packet loss, a clock 2 minutes off, and slow, full, old and empty disks.

| Commit | Nodes | Minutes | Flows checked | Answers | Slot moves | Broken |
|---|---|---|---|---|---|---|
| 11cb9c8 | 3 | 7 | 419M | 7,767 | 76 | `coverage` 93 times and `conservation` 8 times. The nodes' clock was 75 ms ahead of the checker's, which allows 50 ms |
| 11cb9c8 | 3, with the clocks set and the same faults | 7 | 446M | 7,743 | 77 | `coverage` once, under packet loss, by a node whose clock ran ahead. 7bf8754 fixes that |
| 11cb9c8 | 5 | 7 | 379M | 8,084 | 60 | Nothing |
| 11cb9c8 | 5 | 7 | 458M | 8,387 | 45 | Nothing |
| c31bd70 | 3, with packet loss only | 2.5 | 143M | 3,170 | 18 | Nothing |
| c31bd70 | 5 | 5 | 338M | 5,833 | 52 | Nothing |
| c4cb86d | 3, with packet loss and one power cut | 2.5 | 167M | 3,219 | 32 | `sources-listed` in one list. `TestListingsThatAWholeSlotMoveFellBetweenAreNotTakenForAll` holds the fix |
| 6044bf3 | 3, with packet loss and one power cut | 1.2 | 76M | 1,836 | 15 | Nothing |

Every final window of every run was exact.

## Slow nodes, ranges, networks and rival claims

All on one 32-core machine that other work overloaded, with a load average of 80 to 340, so the waits are upper bounds from single
runs. The commands are those of [Promises](../docs/promises.md), with shorter durations for `short` and `moves`. Every final window
that was compared was exact.

| Runs | Commits | Broken |
|---|---|---|
| The ten slow faults, steady and flapping | f930def, 2c577fc | No wait. New edges took up to 1.45 s at p99 and 2.3 s at worst |
| The same at the control leader, seven of them, and two flapping | ea5091e, 286797a | Nothing. Up to 1.81 s and 2.55 s |
| `disk-10mib`, `cpu-25` and `link-out` at the control leader | b96287a | `waits` in each: up to 3.9 s at p99. The three clusters were slow in the same seconds, from before their faults began, at a load of 340. At bb4a7f6 and a load of 120 they took 0.7 s |
| `restart-while-gone`, six times | b96287a | Nothing. Up to 1.5 s |
| `link-out` | 2c577fc | `no-false-warning`, by a mistake of the checker: it looked for no conflict in a window without flows |
| `short`, `resize`, `silence`, `moves` | Before 286797a | `leases-pending` and `not-observed`: a node that was not ready gave neither warning |
| `resize` | ea5091e | `bad-requests`: a gzipped body of 4 bytes got 429 while large ones filled the node's allowance |
| `resize` | 5068ce7 | `no-crash`: a node got SIGHUP as the shell that began the run ended |
| `short`, `resize`, `silence`, `moves`, `failover`, `outgrow`, `scan` | Each once, from 286797a to bb4a7f6 | Nothing |

`leasemap bench --rate 2000000 --duration 70s --fault-at 20s --fault-until 70s`, with misses in bold:

| Fault | Commit | New edge, p99 | Worst | Correction, p99 |
|---|---|---|---|---|
| `disk-10mib` | 70c3260 | 1.14 s | 1.43 s | 1.32 s |
| `loss` | 70c3260 | 0.83 s | 1.23 s | 0.59 s |
| `delay`, at the control leader | 70c3260 | **2.29 s** | **5.64 s** | 1.21 s |
| `cpu-25` | 70c3260 | 1.66 s | 2.98 s | **15.2 s**, when the benchmark still timed its closing burst of leases |
| `cpu-25` | c4da2cc | **3.53 s** | 4.82 s | 4.16 s |
| `cpu-5`, flapping, at the control leader | c4da2cc | **2.10 s** | 2.62 s | 0.42 s |
| `link-out`, the same | c4da2cc | 0.76 s | 0.86 s | 0.53 s |

At 70c3260 the last two ran together, and both clusters stood still for over two minutes while the machine's load passed 300. Their
windows were exact.

The fault test's canaries try another node after half a second, and its load is a fifth of this. So it shows what the cluster can do,
and only the benchmark shows what the Go client gets.

A test that had been eased to let a slow node's leads stay away hid a detour that never ended. It showed in 3 of 60 seeds, once the
storm had to end with every lead back and no trouble left.

## The Go client's streams

Credit, newest first and standby streams are in the client, whose counts the test had never read. So four probes now use it. Three
faults were planted in the client:

| Planted | Run | Noticed |
|---|---|---|
| It drops one batch in 97 | `calm` | Yes: `final-exact` and `client-delivers` |
| Its progress ignores the batches that wait | `kill-all` and `kill` for 20 s, at 400,000 flows a second | No. The likely reason is that the oldest batch is in flight, and holds progress anyway |
| Its progress ignores those in flight too | `starved` | Yes: `final-exact`, `late-once` and `client-delivers` |

The runs were on one shared 32-core machine, with a load average of 30 to 110, and 345 as the first three began. Each ran once, with
the command in [Promises](../docs/promises.md). Every final window was exact.

| Commit | Runs | Broken |
|---|---|---|
| 53445e3 | `calm`, `delay` and `partition` for 12 s each, as a trial of the new rules | `waits` under `delay`: the slowest 2 of 102 new edges took 2.39 s. The bound of 2 s at p99 is met over two minutes, but was not over the fault's first 13 s. This is not fixed |
| bf47e3f | `short`, `failover` | `labels`, in 38 and 171 rows: a stale answer had `latest`, when its node caught up between two readings. f4a9266 fixes that |
| bf47e3f | `streams` (343M flows), `resize`, `silence`, `moves`, `scan` | Nothing |
| bf47e3f | `delay`, `disk-hung`, `link`, `cpu-25`, `loss-flapping`; `link-out` and `disk-10iops` at the control leader | Nothing. New edges took up to 1.22 s at p99 and 1.58 s at worst |
| 3877939 | `short` | `labels`, in 13 rows, for the same reason |
| 3877939 | `streams` (324M), `starved` (212M), `restart-while-gone`; `delay` at the control leader | Nothing. Up to 1.27 s and 2.49 s |
| 146d308, which has the fix | `short` (41 faults), `failover`, `moves`, `outgrow`, `streams` (293M) | Nothing |
| 146d308 | `disk-10mib`, `delay-flapping`, `link-in-flapping`; `disk-hung`, `cpu-5`, `cpu-25` and `restart-while-gone` at the control leader | Nothing. Up to 1.21 s and 2.06 s |
| 2cec5a8, with one later change to control | `failover`, `resize`, `streams` (279M) | Nothing |

That is 16 of the 32 runs with a rule on waits. The others were not run on these commits.

## The hiccup runs had no load

The documented runs of two faults in a row had `-duration 1s`, and `-load` ends with the duration. So only the 20,000 streamed flows a second went on through their faults.
With `-duration 250s` all 15 pairs passed at e46310f. That check also broke two limits on waits, while the whole CI ran beside it at a load of 50 to 90.
Neither was run again, and neither is fixed: [Performance](../docs/performance.md#slow-nodes-and-broken-links) has them.

## A slow clock went unnoticed

In that CI run, under the race detector and at the lowest priority on the machine, `TestPromisesHoldThroughFaults` found a window without its `clock_skew`. A slow clock is proved by
offsets that agree within 25 ms, which was chosen for a beat of 20 ms. With 40 ms a stream's batches alone can differ by more, so the bound is now 45 ms.
The record was not kept, so it is not known whether that or the load hid this clock.

## Three faults that the test lacked

Testers found bugs that no fault could show. The new faults run only when `-faults` names them, so the old schedules are as they were.

| Fault | On 0.4.0 | With the fixes |
|---|---|---|
| `probes-trickle` | `nothing-early`, in 2 runs of 2 (history-1) | Nothing, in 4 runs |
| `old-requests` | `no-old-order`, for all 16 sources, settings and nodes, in 2 runs of 2 (backup-11, history-4, join-1) | Nothing, in 4 runs |
| `stop-under-readers` | `late-once`, 6 to 27 times, in 4 runs of 4 (storage-8) | Nothing, in 4 runs |

Three earlier forms of `stop-under-readers` found nothing on 0.4.0, in 7 runs. A read must be under way as the node closes its control group. Reads of the
run's own few windows are too short for that, and a repeated range is answered from a shard's cache. So it now asks about changing ranges of 1,000 late windows.

## The checker had the earlier rules on `failing`

After c5d15ff the fault test broke `failing-listed` and `failing-agrees` about 40 times each, in 2 runs of 2. That commit changed four documented rules, and the checker still had
the old ones: when a rare caller is `ongoing`, that `behind` is of the latest spell, that every relay on an edge has its row, and that a proxy is a `front`. The checker now
recomputes each of them. It also refuses a pair that is listed twice, and has two more plants.

## The whole check at 5321a82 and 040f6b3

Each ran once, on a shared machine. The check was stopped before `delay`, `loss`, `link`, `link-in` and `link-out`, and the result of `restart-while-gone` at the control leader was not read.
The failed runs' records were kept, but lost with the machine.

| Runs | Broken |
|---|---|
| `short`, `resize`, `silence`, `returns`, `backlog`, `senders`, `memory`, `moves`, `failover`, `outgrow`, `scan`, `streams`, `starved`, `disk-stall`, `restart-while-gone` | Nothing |
| `disk-10mib`, `disk-hung` and `cpu-25`, in all three forms; `disk-10iops`, plain and flapping; `cpu-5-flapping` | Nothing |
| `disk-10iops` at the control leader | `waits`: corrections took 30 s and finality 57 s. That is [whole-1](bugs/whole-1.md) |
| `cut-off`, `links-stall`, and `cpu-5` plain and at the control leader, at a load average of 110 to 287 | `waits`: new edges took 2.18, 2.71, 2.31 and 2.19 s at p99, against 2 s, and corrections 18.8 s under `cpu-5`. The second and the last also broke `no-storm` |
