# berths-5: a replay got 400 without end, though all of it had settled

**Found by** a tester, as berths-5. The [limits on leases](k-4.md) caused it.

**Showed.** A source that replayed churn at full speed was at times refused for good.

**Cause.** The table was cut as soon as a window settled. If a flow log's position lagged then, the cut freed nothing, and a horizon is cut only once.

**Tried.** A cut that waits for every flow log passed the tester's run. Each of the five hangs needed a mechanism of its own, so those were dropped.

**Fix.** The 400 is gone: nothing is refused that settling waits for.

**Cost.** Such input can fill a node again, so [k-4](k-4.md) and [hulls-3](hulls-3.md) are open.

**Test.** `TestAFloodIsRefusedOnlyAheadOfSettlingOrWhenFullAndStopsNoOtherSource` in `internal/leases/control`.
