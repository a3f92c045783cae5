# moors-10: a `List` with a zero time ended the renewals of an earlier run

**Found by** a tester, as moors-10.

**Showed.** A program that [listings-2](listings-2.md) had brought back closed, restarted and listed first. Its plain leases were gone for good.

**Cause.** The new run knew no progress, so it took itself to be before `retired_at`, and left the renewals out.

**Fix.** Such a run renews if the source has listed since its retirement.

**Cost.** None.

**Test.** `TestAListWithNoTimeKeepsTheRenewalsOfAnEarlierRun` in `internal/leases/control`.
