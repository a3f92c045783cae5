# berths-4: the repeated routes of a port with two backends were never thinned

**Found by** a tester, as berths-4. It is what [thinning](awaited-routes.md) left.

**Showed.** 1,000 such ports, said again 100 times on nodes with 200 MiB for data, got 400 and stopped settling.

**Cause.** Each of the two routes ended the other's run.

**Tried.** Thinning a port's several routes passed the tester's run. Each of the five hangs needed a mechanism of its own, so those were dropped.

**Fix.** The 400 is gone: nothing is refused that settling waits for.

**Cost.** Such input can fill a node again, so [k-4](k-4.md) and [hulls-3](hulls-3.md) are open.

**Test.** `TestAFloodIsRefusedOnlyAheadOfSettlingOrWhenFullAndStopsNoOtherSource` in `internal/leases/control`.
