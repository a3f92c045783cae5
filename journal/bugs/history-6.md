# history-6: after its node had stalled, a clock that was known to be slow got no notice

**Found by** a tester, as history-6.

**Showed.** A probe's clock was 3 s slow throughout. For 25 s after its node was paused, its windows had no `clock_skew`, and a previous tenant was final in one.

**Cause.** A node that has stalled erased each clock that seemed slow, so the log took those requests for ones that had none.

**Fix.** The node stores a mark in its place. Such a request proves nothing, but its records are marked if the clock is known to be slow, and join any doubt that is open. Lease requests do the same.

**Rejected.** Marking every request without a clock from a source that was slow. One that stopped sending its clock would be marked for ever.

**Cost.** A node that stalls again and again still hides a slow clock that has never been read.

**Test.** `TestAStalledNodeNeitherHidesASlowClockNorBlamesARightOne` in `internal/ingest/flowlog`, and `TestALeaseClockThatIsKnownToBeSlowIsMarkedAfterAStall` in `internal/leases/control`.
