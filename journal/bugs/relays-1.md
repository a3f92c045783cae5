# relays-1: of two retired senders, the one that had got further was never told

**Found by** a tester, as relays-1. The fix of [wakes-3](wakes-3.md) brought it.

**Showed.** It returned, and its tenants stayed unattributed for good.

**Cause.** The shared leases ended at the second one's progress. That was before the first one's `RetiredAt`, from which the cluster looked for releases as it returned.

**Fix.** A retirement that ends leases dates those of all gone sources that had sent them. The leases still end at the last one's progress, so the time between the two belongs to nobody. See [what a retirement does](../retirement.md).

**Test.** `TestTheFirstOfTwoRetiredSendersBringsBackTheLeasesThatEndedWithTheSecond` in `internal/leases/control`.
