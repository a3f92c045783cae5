# oncall-2: a redeploy or a slow probe ended an outage

**Found by** a tester, as oncall-2 and oncall-7.

**Showed.** A caller went on failing, but its newest flows went to an address whose lease was late, or were still with its probe (oncall-7). The row was under "Failed earlier", and the page resolved.

**Cause.** An empty last 30 s was taken for a recovery.

**Fix.** Such a row is [unrecovered](known-answers-4.md). Its series stays until the 30 s after its last failure are final, if its spell lasted as long as the alert waits.

**Cost.** An alert whose caller stops calling lasts about two minutes more.

**Test.** `TestGeneratedIncidentsAreToldAsTheyHappened` in `test/e2e`, and `TestAnOutageKeepsItsSeriesUntilItsCallersSilenceIsFinal` in `internal/serve/metrics`. Each fails without the fix.
