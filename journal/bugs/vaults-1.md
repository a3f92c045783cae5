# vaults-1: `recompute` forgot a claim's verdict once the claim was revised

**Found by** a tester, as vaults-1.

**Showed.** A claim came too late, and was later sent with its end. `recompute --claims` said that a right cluster differed.

**Cause.** The second revision has no verdict of its own, and counted for all time.

**Fix.** No revision counts from before an earlier verdict on its claim.

**Cost.** One entry in memory for each late claim.

**Test.** `TestAVerdictOutlastsItsRevision` in `internal/tools/recompute`.
