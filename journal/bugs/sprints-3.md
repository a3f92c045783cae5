# sprints-3: an outage's recent counts had calls that were never made

**Found by** a tester, as sprints-3.

**Showed.** A victim that had backed off gave 1,002 recent failures, of 121 in all.

**Cause.** They were the severity's weights.

**Fix.** An outage has the real calls of its latest stretch. The weights still give the order.

**Test.** `TestACallerThatBacksOffAtOnceCountsByItsPartOfTheEarlierCalls` in `internal/outage`, and `TestADeadServiceComesBeforeLaterAndMilderOutages` in `internal/query`.
