# owners-2: a front with several backends was forgotten with age

**Found by** a tester, as owners-2.

**Showed.** Once a front's two routes were older than retention, callers that it rejected were no longer listed, and a repeat of the routes was refused as `expired`.

**Cause.** Two routes at one instant resolve to no backend, and `Reclaim` took that for a removal.

**Fix.** A port is dropped only if nothing stands on it. Another source's copy of a route that is still kept is taken, however old.

**Cost.** A port whose routes disagree keeps its names until one is removed.

**Test.** `TestRoutesThatStandOutliveRetention` in `internal/leases/lease`.
