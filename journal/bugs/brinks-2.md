# brinks-2: the scrape that pages ranked a month of outages

**Found by** testers, as brinks-2 and klaxons-13.

**Showed.** With 108,000 past outages a scrape took 11 s of CPU. A question about 30 days of 8,400 had no answer in 40 s, and kept out all others about what is failing.

**Cause.** For each outage that was not new, the store was scanned for all records of its service. Ranking went through the expected failures for each pair of records, before it compared their times.

**Fix.** [Only the records that may be joined are read](../bounds-of-the-judge.md#the-scrape), in one pass. Times are compared first, and each callee's expected failures are picked once.

**Cost.** None.

**Test.** `TestAnOldOutageBringsNoneOfItsServicesMonthAlong` and `TestASelectionGivesEachIncidentAllItsRecords` in `internal/query`.
