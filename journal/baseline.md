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
