# berths-2: retries at the limit stopped inferred progress for good

**Found by** a tester, as berths-2. The [limits on leases](k-4.md) caused it.

**Showed.** A source that states no progress filled its reserve, and retried. Nothing settled, so nothing was freed.

**Cause.** The 400 paused its inferred progress, as a 429 does.

**Tried.** A 400 that paused nothing passed the tester's run. Each of the five hangs needed a mechanism of its own, so those were dropped.

**Fix.** The 400 is gone: nothing is refused that settling waits for.

**Cost.** Such input can fill a node again, so [k-4](k-4.md) and [hulls-3](hulls-3.md) are open.

**Test.** `TestAFloodIsRefusedOnlyAheadOfSettlingOrWhenFullAndStopsNoOtherSource` in `internal/leases/control`.
