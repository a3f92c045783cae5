# k-1: memory seemed to grow without end at the full load

**Found by** a reading of [the runs of 0.5.0](../cheaper-flows.md), as k-1.

**Showed.** A node grew by 224 to 324 MiB a minute in runs of 120 s, and by about 50 in the second half of runs of 410 s.

**Measured.** One run of `leasemap bench --rate 5000000 --duration 1610s --seed 2702` at d19930d4, with each node's anonymous memory read every 15 s.
The three nodes' mean was 1,099 MiB from 240 s to 390 s, 1,178 in the next 150 s, and 1,150 in the 150 s after that. One node's live heap was 700 MB at 300 s and 743 MB at 600 s, of which a rebuilt table of leases explains 49.

**That run failed.** After 12 minutes other work took the machine to a load of 250. Ingest refused, the backlog took a node to 2,425 MiB, and the run was stopped for want of disk, so its windows were not checked.

**Measured again.** One run of `leasemap bench --rate 5000000 --warmup 110s --duration 1910s --lap 300s --seed 2704` at 00d83d3c, with a high priority on a machine at a load of 13 to 87.
Its 192 final windows, with 9.55 billion flows, were exact.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 28 |
|---|---|---|---|---|---|---|
| The nodes' mean, MiB | 928 | 1,152 | 1,206 | 1,224 | 1,224 | 1,240 |

**That run missed the limit on new edges.** In its 29th minute ingest refused 8,302 times, as batches came faster than they could be saved, and a new edge took 20 s. Until then the worst was 2.2 s.
The backlog took the peak from 1,545 to 1,737 MiB. Other work shared the disk, but the cause was not shown.

**Cause.** The early rise fits the filling of open windows, which takes the first cycle. From the tenth minute on, the rise is 2 MiB a minute. Half an hour can't show whether that ends.

**Left.** A run of hours on a quiet machine. There is no fix, so no cost, and no test in CI, which lacks the disk.

**Traced, with failures.** [Heap profiles of two more half hours](../a-nodes-memory.md) name every holder. History's footers grew by 5 MiB a minute, and no longer do. What still rises, ever more slowly, is the judge's state.
