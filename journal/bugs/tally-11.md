# tally-11: windows became final past a probe or an import as a lease source returned

**Found by** a tester, as tally-11.

**Showed.** 35 of 50 acknowledged batches were late, and so was the second file of an import with `--more`.

**Cause.** Flow sources held only the inner closed mark.

**Fix.** [The late mark moves by the rules of closing](../late-mark.md).

**Test.** `TestPassingOverChangesNoFinalWindow` in `test/finality`, and `TestAnImportHoldsAndMarksTheWindowsThatParkedFlowsKeptOpen` in `internal/leases/control`.
