# hulls-2: once one source's routes had reached their bound, any changed route stopped finality

**Found by** a tester of the fix of [k-4](k-4.md), as hulls-2. That fix caused it.

**Showed.** The source that had repeated its routes was ended. Another's request with one changed route still got 429 for good.

**Cause.** The bound was on all sources together. Routes expire behind `final_before`, which the refusal had stopped.

**Fix.** The bound is each source's own, and refuses only a request that gives a port's last route a later time.

**Cost.** Several sources that each repeat their routes can still fill memory together.

That bound has since been [replaced](awaited-routes.md).

**Test.** `TestAFloodFillsNoMemoryAndStopsNoOtherSource` in `internal/leases/control`.
