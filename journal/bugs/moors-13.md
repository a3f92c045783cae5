# moors-13: `recompute` forgot a claim's verdict once a listing left it out

**Found by** a tester, as moors-13.

**Showed.** It counted the claim from its start, and so differed from a right cluster.

**Cause.** As in [vaults-1](vaults-1.md), but for the revision that stands for the source's silence.

**Fix.** That counts from no earlier than the one that it replaces.

**Cost.** None.

**Test.** `TestAVerdictOutlastsAListingThatLeavesItsClaimOut` in `internal/tools/recompute`.
