# old-4: reading the whole graph in a redeploy held up live flows

**Found by** a reading of the journal, as old-4.

**Showed.** At 5M flows a second on 4-core nodes of 4 GiB, a read of 1.5M edges took a node to 2.9 GiB, leads moved, and new edges took over 70 s. That load could not be run again. The runs below are `leasemap bench --scenario gateway --rate 500000 --pin 1 --queries 50 --duration 150s`, with readers that ask for `/v1/edges?limit=0` again and again. The graph reaches about 700,000 edges. Each was run once, on a machine that others shared.

| Build | Memory cap | Readers | Batches refused | New edges, p99 and worst | Reads answered; refused |
|---|---|---|---|---|---|
| Before | None | 1 | 0 | 0.9 s, 1.5 s | Nearly all answered |
| Before | 1,300 MiB | 1 | 0 | 0.7 s, 1.0 s | Nearly all answered |
| Before | 1,000 MiB | 6 | **6,255** | 1.4 s, **5.5 s** | 260; 76 |
| With a bound | 1,000 MiB | 6 | 0 | 0.8 s, 1.0 s | About 30; 850 |
| Memory measured again after each refusal | 1,000 MiB | 6 | 0 | 2.4 s, 3.4 s | 130; 472 |
| The same, beside builds and tests on its cores | None | 1 | 57 | 4.4 s, 7.2 s | Not counted |
| As fixed: at most once in 5 s | 1,000 MiB | 6 | 0 | 0.9 s, 1.1 s | 137; 669 |
| As fixed | None | 1 | 0 | 0.7 s, 0.9 s | Not counted |

So a milder form shows once memory is tight. No run came near 70 s. Every run's final windows were exact.

**Cause.** In these runs, a read that began with memory to spare took the node past seven eighths of its limit, where ingest refuses. That the same happened at the full load is likely from its figures, and is not shown.

**Fix.** That of [old-5](old-5.md): a question may take only the memory that is spare below that line.

**Left.** [One run at the full load](../earlier-figures.md#on-one-machine) on one machine held new edges for 7.8 s, where the limit is 5. Heavy questions do not give way to ingest for CPU, beyond their share of the cores.

**Cost.** With the cap of 1,000 MiB, most whole reads are refused during the redeploy, as was 1 of 17 blast radii. One of the bench's 6,500 questions about one service failed, and its reason was not kept.

**Test.** `TestAnAnswerThatDoesNotFitInMemoryIsRefused` in `internal/query`, which fails without the fix.

**Tried again** with `leasemap bench --rate 5000000 --scenario gateway --whole-readers 1 --close-delay 2s --duration 150s`, on nodes with `GOMAXPROCS=4` and `GOMEMLIMIT=3276MiB`, once each. The worst new edge and correction took 2.0 and 7.8 s at f2bf64fc, and 1.1 and 3.8 s at c382d3c8.
Neither run showed the bug, so they prove no fix.
