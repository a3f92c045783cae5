# The baseline, and the gain over it

The tag `baseline` is commit 8e104f6. Its first figures are from a shared, busy 32-core VM, at 1M flows a second for
5 minutes. Both runs were exact.

| | Flows per CPU-second | Acknowledgement p99 | New edge p99, worst | Correction p99 | Peak memory |
|---|---|---|---|---|---|
| Steady | 0.51M | 23 ms | 0.68 s, 0.89 s | 10.3 s | 929 MiB |
| A node killed for a minute | 0.52M | 25 ms | 0.68 s, 2.7 s | 11.2 s | 1,117 MiB |

## The gain

Three alternating runs each on a quiet 32-core VM, with `leasemap bench --rate 5000000 --binary PROGRAM`: 3 minutes,
default settings, seeds 600 to 602, and the newer commit's generators for both. All were exact, with no refusals.

| | `baseline` | fc0673b |
|---|---|---|
| Flows per CPU-second | 0.94M, 0.98M, 0.99M | 1.90M, 1.99M, 1.97M |
| Correction p99, s | 27.4, 23.1, 24.4 | 1.36, 1.36, 1.32 |
| Final p99, s | 122, 117, 119 | 103, 103, 103 |
| Query p99, ms | 12.3, 12.6, 11.9 | 6.7, 6.7, 6.7 |
| New edge p99, s | 0.76, 0.74, 0.72 | 0.76, 0.74, 0.74 |
| Peak memory, MiB | 1,217, 1,234, 1,187 | 1,019, 1,010, 989 |
| Acknowledgement p99, ms | 23, 18, 18 | 32, 36, 32 |
| Bytes written a flow a copy | 14.1 | 17.5 to 17.6 |

A flow costs half the CPU in each pair, and corrections are 17 to 20 times quicker. Two things got worse:
acknowledgements, since entries now gather for 20 ms, and disk writes, because of the
[address index](finding-flows-to-retract.md).
