# wakes-4: a retirement from before the upgrade was finalized told nobody

**Found by** a tester, as wakes-4. It is what remained of [tally-10](tally-10.md).

**Showed.** A passed-over program was retired under cluster version 8. It returned to the finalized cluster and listed, and its tenant stayed unattributed.

**Cause.** That version ends plain leases without setting `retired_plain`, and finalizing did not make up for it.

**Fix.** As a retired source returns, the cluster looks for releases of its own making that the sender was not told of, and dates the retirement after them. That misses a source that is no longer retired by then, and releases that have left memory.

**Test.** `TestAProgramIsToldOfARetirementFromBeforeTheUpgradeWasFinalized` in `internal/leases/control`.
