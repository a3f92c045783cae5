# moors-1: a listing whose readiness was all new ended no word

**Found by** a tester, as moors-1.

**Showed.** An `unready` that a restart's `List` left out stood for good. It was in no release.

**Cause.** The attempt at [nets-11](nets-11.md).

**Fix.** That was undone. It had helped only programs that list no readiness, and harmed those that follow the manual.

**Cost.** nets-11 is open again.

**Test.** `TestAListWhoseReadinessIsAllNewEndsWhatItLeavesOut` in `internal/leases/control`.
