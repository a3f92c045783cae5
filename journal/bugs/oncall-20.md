# oncall-20: the commands marked the wrong callers

**Found by** a tester, as oncall-20 and oncall-23.

**Showed.** The table of callers did not mark those that a front rejected. An export called a caller hit for one stray failure of its gateway (oncall-23).

**Cause.** The table looked rows up by their callee, which is the front. The export looked only at `spared`.

**Fix.** Rows are looked up by their targets too. A row that may be chance hits nobody in an export.

**Cost.** None.

**Test.** `TestCallersThatAFrontRejectsAreMarkedOnTheirEdges` and `TestAnExportCallsNobodyHitForFailuresThatMayBeChance` in `internal/tools/report`. Each fails without the fix.
