# oncall-22: relays and late rows were cut at the limit in silence

**Found by** a tester, as oncall-22.

**Showed.** An answer had 1,000 of 1,203 relays, and no sign of the rest.

**Cause.** Those lists had no totals.

**Fix.** `total_relays` and `total_late`, which the commands and the map show.

**Cost.** None.

**Test.** `TestRelaysAndLateRowsAreCountedBeforeTheLimit` in `internal/query`. The fields are new.
