# ops-4: notices on windows over 5 minutes old raised no alert

**Found by** a tester, as ops-4.

**Showed.** With `slack` at 6m, a lease that came too late and a conflict marked their windows, and neither status nor `/metrics` had them.

**Cause.** Status took the warnings of the last 5 minutes of event time. Those notices are made only on settled windows, which may all be older.

**Fix.** Control keeps the newest `lease_too_late`, `conflicting_leases` and `flows_lost` notice, with the time at which it was made. Status has each for 5 minutes from then. A notice that says nothing new does not count.

Comparing the notices from one status to the next was rejected: a node that has just started has nothing to compare with.

**Cost.** Control's snapshot has a new key, `Alarms`, which no verdict depends on. These warnings stay in status a few minutes longer.

**Test.** `TestStatusHasANewNoticeForFiveMinutesHoweverOldItsWindows` in `internal/node`. It fails without the fix.
