# screens-4: a steady fleet's rare callers were surely new or gone

**Found by** a tester of the map, as screens-4.

**Showed.** Of 300 callers that each called 1.5 times a minute, dozens were surely new or gone in any final minute.

**Cause.** Rises and falls were tested against chance, and a range with no flows was not.

**Fix.** If a pair's own flows are too few to show a change, the hour before both ranges is read. A pair that called then is sure only if 15 flows were due in the empty range. So a first call ever is still surely new, and a busy caller that ended early in the base is surely gone. A first try counted open windows, and a late lease then undid a sure change.

**Cost.** One more reading, of an hour, for a comparison that has such pairs. A pair that calls less than hourly is still sure.

**Test.** `TestRareCallersAtASteadyRateAreNeverSurelyNewOrGone` in `internal/query`, which fails without the fix.
