# bells-6: healthy services got the warning for undecided stops

**Found by** a tester of [that warning](cords-5.md).

| Showed | Cause | Fix |
|---|---|---|
| An old range warned once its service was retired, hours later | It went by the oldest leases in memory | Only leases of the range's own time are a sign |
| A pool to a front with no address warned | The front stood for its backends | Their addresses count |
| A move to a pooled backend warned for a day | The new one was set aside as an occasional call | A service that is new since the hour before the stop is taken for its successor |

**Cost.** A range loses the warning once its leases are archived.

**Test.** `TestHealthyPoolsGetNoWarningBehindAFrontWithNoAddressOrAfterAMove` in `test/e2e`, which fails without the fix. So does `TestAServiceThatWasRetiredLaterIsNotGoneInAnArchivedRange` in `internal/query`, for the first.
