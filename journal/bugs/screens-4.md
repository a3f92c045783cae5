# screens-4: a steady fleet's rare callers were surely new or gone

**Found by** a tester of the map, as screens-4.

**Showed.** Of 300 callers that each called 1.5 times a minute, dozens were surely new or gone in any final minute.

**Cause.** Rises and falls were tested against chance, and a range with no flows was not.

**Fix.** If a pair's own flows are too few to show a change, the hour before both ranges is read, and then eight days for a pair that did not call in that hour. A pair that called then is sure only if 15 flows were due in the empty range. So a first call ever is still surely new, and a busy caller that ended early in the base is surely gone. A first try counted open windows, and a late lease then undid a sure change.

**Cost.** Up to two more readings for a comparison that has such pairs, of which the longer has not been measured at the full load. A pair that did not call in those days, or as many as are kept, is still sure.

**Test.** `TestRareCallersAtASteadyRateAreNeverSurelyNewOrGone` and `TestAJobThatRunsAtLeastWeeklyIsNeverSurelyNewOrGone` in `internal/query`, which fail without the fix.
