# klaxons-10: a final outage went on again, with other victims

**Found by** a tester, as klaxons-10.

**Showed.** A stopped relay lost its excuse, and joined an outage that was final. Or a new record took a partner from an older one, which then joined a final one.

**Cause.** Each question joins the records, and it took the closest pairs first, whenever they were found.

**Fix.** Pairs are joined in the order in which they were found, and an outage is found anew when its excuse ends. So a record can only join those that had not closed by then.

**Cost.** Outages of a service with three or more records may be grouped otherwise than in 0.6.0, and an old id then leads to its successor. By reading, a record that is dated again or gains an excuse still leaves its group.

**Test.** `TestANewRecordRegroupsNoFinalOutage` in `internal/query`, and `TestAnOutageIsFoundAnewOnceItsExcuseEnds` in `internal/outage`.
