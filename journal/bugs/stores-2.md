# stores-2: a delayed relist revived an ended source

**Found by** two testers, as stores-2 and holds-5.

**Showed.** A request with `relist`, or a former `cluster_id`, waited at a paused node while its run listed and ended. The source was then awaited for ever.

**Cause.** The source was made stale before the request was placed in its run.

**Fix.** A request that goes no further than its run's end begins no listing.

**Cost.** None. A sender that names no run can still be revived in this way.

**Test.** `TestDelayedRelistRevivesNoEndedRun` in `internal/leases/control`.
