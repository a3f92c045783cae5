# A node that is kept from its cores

This adds two measurements to [the rule for slow nodes](one-rule-for-slow-nodes.md). It is from [the work that was set aside](set-aside.md), and so are all the runs below, which were not repeated for 0.5.1.

## Problem

At 10M flows a second a dead node delayed new edges by 1.9 s, and one with a quarter of its CPU by 6.9 s. The rule looked at writes, round
trips and late timers. A node that stands still for 75 ms in each 100 keeps all three under half a second. In the runs below it therefore

- kept its leads while its counts fell behind, or
- was called slow for a second or two, passed for well once it was idle, and got its probes and readers back. With 5% of its CPU it got its log back too.

A disk with 10 operations a second did the same (whole-1). Its writes were just quick enough, and nothing timed the reads that corrections wait for.

## Options

| Option | Result |
|---|---|
| Compare how long counts wait | Rejected on paper. The heir has two logs beside an idle node, so it would be blamed next |
| Lower the limit on late timers | [Tried before](slow-nodes.md#wrong-guesses): nodes that were only saturated stepped aside |
| The kernel's run-queue delay, or a cgroup's count of throttling | Not built. Each sees one cause, and only on Linux |
| **Sleep for 10 ms at a time, and count the lateness that the process's own CPU time does not explain** | A saturated process has spent that time, and a starved one has not. `cpu-25` lost its leads within a second, and stayed slow until the fault ended |

Each frame now says how long a step would wait for a CPU, or for its 12 entries from the disk. Reads that overlap count once. The
comparison is the old one: over half a second, and four times the receiver's own.

A quota and slow reads may show only under load, so leads could go round in circles. Two things prevent that. A node compares with its own *worst* of the
last 80 s, so one that gave its load away can't blame the heir. And a leader that is abandoned for this wait gets nothing back for a minute.
The price: for those 80 s, a second node that is starved no worse than the first keeps its leads, and only the balancer relieves it.
That relief stays for this reason, and for nodes that are busy and not starved.

Three nodes ran for 10 minutes on 32 cores that other work loaded, with a 5-minute load average of 97 soon afterwards. None was called slow or abandoned.

## Every run

`leasemap bench --pin 4 --close-delay 2s --warmup 20s --duration 85s --fault-node busy --fault-at 30s --fault-until 80s`, on a quiet 32-core AMD EPYC VM, on tmpfs and
without TLS. 10M has `--batch 500`. Each cell is one run, in seconds during the fault: new edges at p99 and at worst, and the worst correction. All were exact.

In the first two columns two clusters ran side by side, which left each one's generators 4 cores. At 10M those were saturated, so **these two columns overstate the waits**.
In the last, 10M had 8.

| Rate, fault | Before (5c60d14b) | New rule, no standby streams | New rule, standbys, all local ports (365358c1) |
|---|---|---|---|
| 5M `cpu-25` | 25.9, 33.2, 29.7 | 0.9, 1.3, 2.4 | 0.7, 1.1, 2.1 |
| 5M `cpu-25`, flapping | | 0.7, 1.1, 2.0 | |
| 5M `cpu-5`, flapping | 1.7, 2.4, 1.9 | | |
| 5M `disk-10iops` | 9.7, 13.7, 2.1 | 0.9, 1.4, 2.2 | 0.8, 1.0, 2.4, at the control leader |
| 5M `disk-hung`, flapping | 2.9, 8.8, 2.2 | 0.9, 2.0, 2.1 | |
| 5M `link`, flapping | 0.7, 0.9, 0.9 | | |
| 5M `delay`, flapping | | 1.4, 3.5, 2.3 | |
| 5M `kill` | | 0.7, 1.3, 1.8 | |
| 5M `pause` | | 1.4, 2.2, 1.8 | |
| 10M `cpu-25` | 63.3, 78.6, 62.2 | 2.1, 8.8, 12.5 | 0.9, 1.6, 2.6 |
| The same with the old nodes | | 8.2, 12.4, 10.3 | |
| 10M `cpu-25`, flapping | 13.7, 34.2, 13.9 | 2.8, 9.8, 2.5 | 1.9, 2.7, 3.4 |
| 10M `cpu-5` | 43.5, 55.8, 42.9 | 1.9, 4.1, 2.9 | |
| 10M `cpu-5`, flapping | | | 1.4, 3.3, 2.5 |
| 10M `delay` | 48.8, 51.5, 47.5 | 46.1, 58.9, 39.6 | 1.5, 1.9, 2.5 |
| 10M `loss` | 1.1, 1.9, 1.6 | | |
| 10M `disk-10mib`, alone on the machine | 1.0, 1.8, 2.6 | | |

One more, on a machine with a load of 170 to 230, was `delay` at 2M with `--batch 100`: 12.6, 16.3, 19.2. Its waits stayed under 3 s until 40 s into the fault.

The fault test's `memory` and `senders` runs passed on the quiet VM's other 12 cores. Settling took 15.0 s, and the slowest acknowledgement 0.14 s.
Nothing was changed for them. At a load of 80 settling took 26.1 s, of which corrections were on a core for about 11 s a node.
At a load of about 100, `memory-cap` and `idle-connections` both failed, at 5c60d14b.

## Left open

- Most pairs of rate and fault have no run in the last column, and none has TLS or separate machines.
- whole-1 did not show in one run before the change, nor in one after. The timing of reads is held by unit tests, since reads take no time on the simulation's clock.
- A real CPU quota was only simulated. Such a node looks well while idle, so it is tried again after each minute.
