# quorums-1: `lost` and `blind` marked only their own batch's window once another run was ahead

**Found by** a tester, as quorums-1.

**Showed.** A run's last batch reported 500 lost flows, just after its successor's first. The windows before it were final without their caller, and had no warning.

**Cause.** The notice began where the whole source had got.

**Fix.** It begins no later than where the request's own run had got.

**Cost.** A wider notice for a restarted sender whose heartbeats name no run. The span of a missing batch still goes by the source's progress.

**Test.** `TestALossReachesBackToItsOwnRunsProgress` in `internal/ingest/flowlog`, which fails without the fix.
