# inputs-3: a refused import ended the hold of an interrupted one

**Found by** a tester, as inputs-3.

**Showed.** An interrupted import was run again with a lease file that had a row from before history. Its windows became final with a part of the flows. On 57407c6 the script's one run passed, with the cause still in the code.

**Cause.** The refusal sent `last` for flow sources that an earlier run had begun.

**Fix.** As in [inputs-1](inputs-1.md): a refusal sends nothing under a flow source, and ends the lease hold only if this run placed it.

**Cost.** None.

**Test.** `TestAnImportThatIsRefusedTouchesNoSource` in `test/e2e`.
