# k-1: memory seemed to grow without end at the full load

**Found by** a reading of [the runs of 0.5.0](cheaper-flows.md), as k-1.

**Showed.** A node grew by 224 to 324 MiB a minute in runs of 120 s, and by about 50 in the second half of runs of 410 s.

**Measured.** One run of `leasemap bench --rate 5000000 --duration 1610s --seed 2702` at d19930d4, with each node's anonymous memory read every 15 s.
The three nodes' mean was 1,099 MiB from 240 s to 390 s, 1,178 in the next 150 s, and 1,150 in the 150 s after that. One node's live heap was 700 MB at 300 s and 743 MB at 600 s, of which a rebuilt table of leases explains 49.

**That run failed.** After 12 minutes other work took the machine to a load of 250. Ingest refused, the backlog took a node to 2,425 MiB, and the run was stopped for want of disk, so its windows were not checked.

**Cause.** The early rise fits the filling of open windows, which takes the first cycle. The second cycle shows no rise, but two cycles can't rule out a slow one.

**Left.** A run of several cycles on a quiet machine. There is no fix, and no test in CI, which lacks the disk.
