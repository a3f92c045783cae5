# vistas-1: a victim had other times and counts in another range

**Found by** a tester, as vistas-1.

**Showed.** Under one final outage, a caller's row had 200 flows in one range and 280 in another.

**Cause.** Only the records that the range overlapped were joined into an incident.

**Fix.** A question also takes the records outside its range that join them. So a row's id no longer depends on the range either, which was a part of klaxons-14. Across regions it still joins only those that each region sends; see the known issues.

**Test.** `TestAVictimHasTheSameRowInEveryRange` in `internal/query`.
