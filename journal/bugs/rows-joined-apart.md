# rows-joined-apart: a failing row had another outage's id

**Found by** the fault test across regions, as `outage-final`.

**Showed.** A row that went on had the id of a final outage of the same service, in another region.

**Cause.** A reading joined the records of its own range, and took the id of the first. A record before the range kept those two apart in the list of outages.

**Fix.** A reading joins only records to which the list gives one id.

**Test.** `TestARowHasItsOutagesIDThoughItsRangeLacksARecordThatKeepsTwoApart` in `internal/query`.
