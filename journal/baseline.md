# The baseline, and the gain over it

The tag `baseline` is commit 8e104f6. Its first figures are from a shared, busy 32-core VM, at 1M flows a second for
5 minutes. Both runs were exact.

| | Flows per CPU-second | Acknowledgement p99 | New edge p99, worst | Correction p99 | Peak memory |
|---|---|---|---|---|---|
| Steady | 0.51M | 23 ms | 0.68 s, 0.89 s | 10.3 s | 929 MiB |
| A node killed for a minute | 0.52M | 25 ms | 0.68 s, 2.7 s | 11.2 s | 1,117 MiB |

## The gain

Three alternating runs each on a quiet 32-core VM, with `leasemap bench --rate 5000000 --duration 150s --close-delay 2s --binary PROGRAM`,
seeds 7200 to 7202, and the newer commit's generators for both. All were exact, with no refusals.

| | `baseline` | 2f8137c |
|---|---|---|
| Flows per CPU-second | 0.96M, 1.00M, 0.96M | 1.98M, 2.18M, 2.20M |
| Correction p99, s | 23.1, 24.4, 25.1 | 1.36, 1.32, 1.30 |
| Final p99, s | 118, 117, 116 | 103, 103, 103 |
| Query p99, ms | 13.4, 11.9, 13.0 | 7.5, 7.1, 7.1 |
| New edge p99, s | 0.74, 0.72, 0.74 | 0.74, 0.72, 0.70 |
| Peak memory, MiB | 1,176, 1,166, 1,159 | 984, 981, 970 |
| Acknowledgement p99, ms | 18, 18, 18 | 28, 58, 27 |
| Bytes written a flow a copy | 14.1 | 19.6 |

A CPU-second takes 2.1 to 2.3 times the flows, and corrections are 17 to 19 times quicker. Two things got worse:
acknowledgements, since entries now gather for 20 ms, and disk writes, because of the
[address index](finding-flows-to-retract.md).

## Against release 0.1.0

The same, but for 3 minutes, with seeds 7100 to 7102 and each commit's own generators. All were exact, with no refusals.

| | a956c84 | 2f8137c |
|---|---|---|
| Flows per CPU-second | 1.90M, 1.92M, 2.03M | 2.15M, 2.23M, 2.21M |
| Correction p99, s | 1.36, 1.40, 1.40 | 1.32, 1.32, 1.28 |
| Final p99, s | 103, 103, 103 | 103, 103, 103 |
| Query p99, ms | 6.7, 8.9, 6.7 | 7.1, 6.3, 7.7 |
| New edge p99, s | 0.76, 0.76, 0.72 | 0.70, 0.70, 0.72 |
| Peak memory, MiB | 993, 1,013, 984 | 1,026, 966, 992 |
| Acknowledgement p99, ms | 36, 37, 32 | 27, 27, 90 |
| Bytes written a flow a copy | 17.5 | 19.6 |
| Seconds that the VM's cores waited for the host | 2, 108, 95 | 4, 2, 85 |

That is 9% to 17% more flows for the CPU. Two other loads ran in alternation on 16 cores of a shared VM, with files on tmpfs:

| | a956c84 | 2f8137c |
|---|---|---|
| `--scenario hot-key --duration 45s`: flows per CPU-second | 2.23M, 2.55M | 2.50M, 2.91M |
| The same: acknowledgement p99, ms | 30, 30 | 25, 25 |
| `--shape ipv6 --duration 40s`: flows per CPU-second | 1.50M, 1.60M, 1.67M | 1.04M, 1.05M, 1.47M |
| The same: acknowledgement p99, ms | 32, 31, 120 | 196, 156, 27 |

IPv6 was slower at 2f8137c in every pair, by 12% to 34%. The machine was busiest in the first two.
The tiled join looked up each IPv6 end in the wrong stripe before it took the slow path. 7b86185 won most of that back. In three
alternating 40 s runs on a quiet VM, all exact:

| Flows per CPU-second | a956c84 | 7b86185 |
|---|---|---|
| Kestrel | 1.97M, 2.22M, 2.23M | 2.45M, 2.32M, 2.47M |
| IPv6, still 3% slower | 1.73M, 1.74M, 1.72M | 1.70M, 1.68M, 1.63M |

One IPv6 run of each commit had slow acknowledgements, 572 and 312 ms at p99, for a reason that was not found.

## Release 0.2.0 at the full load

`leasemap bench --rate 5000000 --duration 3m --close-delay 2s`, at 2f8137c, which is release 0.2.0's code. Ranges cover three runs.

| | Measured | Must reach | Aim |
|---|---|---|---|
| Flows per server CPU-second | 2.15M to 2.23M (2.24 to 2.32 cores in all) | 1.5M | 2M |
| The same with `--batch 10000 --duration 45s`, at 6b69609 | 3.11M, 3.25M and **2.94M** | 3M | 4M |
| New edge visible, p99 | 0.70 to 0.72 s | 2 s | 1 s |
| Acknowledgement, p99 | 27, 27 and 90 ms | 100 ms | 30 ms |
| Late lease to corrected edges, p99 | 1.28 to 1.32 s | 3 s | 1 s |
| Window's end to final, p99 | 103 s | 115 s | |
| Peak resident memory of a node | 966 to 1,026 MiB, still rising by 53 to 69 MiB a minute | 2 GiB | 1 GiB |
| Disk for a flow, per copy: the log | 13.8 to 13.9 bytes | 14 | 10 |
| The same, all writes, with the transient index | **19.6 bytes: missed** | 14 | 10 |
| Busiest node's CPU over the mean | 1.01 | 1.25 | 1.1 |

## Faults and hard cases

One run each, of `leasemap bench --rate 5000000` with the flags shown. A run marked † had 16 cores of a VM that other work
shared, and kept its files on tmpfs.

| Flags | Commit | Measured | Must reach |
|---|---|---|---|
| `--progress stated --duration 85s` †, default close delay | 2f8137c | Final after 31.1 s, p99 | 40 s |
| `--queries 2000 --duration 320s` † | 2f8137c | Callers in 5.2 ms, p99, but **acknowledgement 151 ms** | 50 ms; aim 10 |
| `--fault kill --duration 70s` † | 2f8137c | Worst new edge 2.0 s; worst correction 3.4 s | 5 s for an edge; aim 2 |
| `--fault pause --duration 50s` † | 2f8137c | Worst new edge 2.3 s; worst correction 2.0 s; queries 1.0 s, p99 | 5 s for an edge; aim 2 |
| `--scenario hot-key --duration 70s` † | 2f8137c | New edge 0.72 s and **acknowledgement 117 ms**, p99; 25 ms in two runs of 45 s. Busiest node 1.03 | As for the full load |
| `--scenario corrections` | 2d51c7e | All corrected in 23.1 s | 30 s |
| `--scenario memory --duration 170s --cgroup DIR` | 2d51c7e | No refusals; acknowledgement 39 ms, p99 | The load holds in 4 GiB |

## Shapes and rates

One run each † with `--shape NAME --duration 40s`, at 2f8137c. A binary shape may cost twice the Kestrel shape's CPU.

| Shape | Flows per CPU-second | CPU over Kestrel's | Log bytes a flow | Peak memory |
|---|---|---|---|---|
| `kestrel` | 2.25M | | 13.7 | 644 MiB |
| `uniform` | 2.13M | 1.1x | 14.3 | 694 MiB |
| `ipv6`, three runs on a quiet VM at 7b86185 | 1.63M to 1.70M | 1.4x to 1.5x | 27.7 | 791 to 810 MiB |
| `addresses10x` | 1.90M | 1.2x | 13.7 | 1,422 MiB |

Cost grows more slowly than the rate. With `--rate N --duration 35s --warmup 10s`, at the older commit 44aec8f:

| Flows a second | 1M, on a shared VM | 2.5M, on a shared VM | 10M |
|---|---|---|---|
| Cores in all | 1.11 | 1.53 | 3.87 |
| Peak memory, MiB | 449 | 543 | 840 |

## Misses

`--profiles DIR` saves each node's profiles, and reports ns a flow by stage.

- **Disk.** The address index takes 16 bytes a flow on the log's leader alone, or 5.3 a copy, for the 100 s or so until
  its window settles. A node held 14.5 GiB at most. Doing without the index made corrections five to ten times slower, and
  [none of the smaller forms considered](finding-flows-to-retract.md#why-it-is-not-smaller) would reach the target.
- **Short-lived containers with late leases.** `--shape churn --rate 5000000 --duration 150s` at 8179349, on a busy VM, had no refusals and showed new
  edges in 1.3 s at p99. But corrections took 25 s against 5 s, and once the late leases arrived the nodes took up to 10.7 cores in all and 2.0 GiB each, still rising.
  [The journal](own-rows.md#left-open) has the profile.
- **Slow acknowledgements in some runs.** The p99 is usually near 27 ms. On the quiet VM it was 58 and 90 ms in two runs of six, and the host
  was short of CPU in the second. On the shared VM it was 117 to 196 ms in 6 of the 14 runs without a fault. Release 0.1.0 did that in 1 of 5.
  The cause is not known.
