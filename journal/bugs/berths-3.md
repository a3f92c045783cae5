# berths-3: an import of more lease history than fits can never finish

**Found by** a tester, as berths-3. The [limits on leases](k-4.md) made it start sooner. It is open in part.

**Showed.** On nodes with 600 MiB, an import of 1.25 million events was refused part way, and kept its hold. Before the limits it was taken, and about 1.5 million killed a node. If its rows named a live source, it got 429 without end from 25% of memory on.

**Cause.** An import holds settling until all its events are in, so none can be archived meanwhile.

**Tried.** Counting imported events as awaited was kept, but a better message was all that the 400 allowed. Each of the five hangs needed a mechanism of its own, so those were dropped.

**Fix.** The 400 is gone: nothing is refused that settling waits for.

**Cost.** Such input could fill a node again. Since 0.6.0 it [waits for more memory](../room-to-end.md) instead.

**Test.** `TestAFloodIsRefusedOnlyAheadOfSettlingOrWhenFullAndStopsNoOtherSource` in `internal/leases/control`.
