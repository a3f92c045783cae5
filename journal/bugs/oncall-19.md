# oncall-19: an old outage was "Failing now"

**Found by** a tester, as oncall-19.

**Showed.** In history that is kept by the hour, the commands gave an hour's share under "LAST 30S", and no end.

**Cause.** The titles were fixed.

**Fix.** If no ongoing row failed in the last minute, the title says "among the last flows seen", and each row has its end.

**Cost.** None.

**Test.** `TestAnOutageInAnOldHourIsNotFailingNow` in `internal/tools/report`, which fails without the fix.
