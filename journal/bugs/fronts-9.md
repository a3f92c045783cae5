# fronts-9: `recompute --to` exits 0 though the cluster surely lacks flows (new)

**Found by** a tester, as fronts-9.

**Showed.** I9; small, and importing.md does say that such hours are counted apart. The files have 180 flows app > db in a partly covered hour, and the cluster has none: "Rows that differ: 0", exit 0, with a note. 7dcf193 and 0.4.0 exit 1. Control: history by the window.

**Cause.** `Compare` (recompute/compare.go) tests only the totals.

**Fix.** In such an hour, a row differs if the cluster has fewer flows or failed flows than the files. The rest of the hour can only add to a row.

**Cost.** None.

**Test.** `TestPartOfAnHourThatIsKeptWholeIsNoDifference`.
