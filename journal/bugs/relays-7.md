# relays-7: a second retirement after the cluster's own renewal lost the leases for good

**Found by** a tester, as relays-7. The fix of [wakes-1](wakes-1.md) brought it.

**Showed.** The program listed three times, and its tenant stayed unattributed.

**Cause.** Its next listing left out the renewal, which so got a release at its progress. The second retirement had ended nothing, so `RetiredAt` was that same instant, and every later renewal was released as it began.

**Fix.** Once a source's plain leases have been ended, each retirement is dated after its progress. See [what a retirement does](../retirement.md).

**Test.** `TestAProgramThatIsRetiredJustAfterARenewalBringsBackItsLeases` in `internal/leases/control`.
