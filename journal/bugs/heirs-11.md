# heirs-11: a narrow range got an unreported pod's calls

**Found by** a tester, as heirs-11.

**Showed.** A /29 in which a pod had been seen kept its name while the [pool](pods-21.md) was in doubt.

**Cause.** The pool stopped at /28, and the longest prefix wins.

**Fix.** It goes down to /31 and /124.

**Left open.** A range inside the pool in which no pod has been seen, or that is narrower than a pool that the bound of 512 prefixes has made coarser. The source reads nothing of other sources, so it can't know which prefixes to claim.

**Cost.** A fleet of some hundred pods now reaches that bound, and each doubt revises that many claims.

**Test.** `TestPodWithNoReportedAddressKeepsRangesOffThePoolForItsTime` in `agent/internal/kube`. `test/known/pods/left-open.py narrow-range` passes, and `unseen-range` is expected to fail.
