# tails-13: a log that was added to the command line was read from its start

**Found by** a tester, as tails-13.

**Showed.** 1,200 of 700 requests counted.

**Cause.** Only a directory's first scan took files for history.

**Fix.** A log that no former pattern names begins at its end. If it was written since the last run's last scan, that time gets a notice.

**Test.** `TestEachLineCountsOnceOrItsTimeHasANotice` in `agent/internal/logs`, and the script. That had broken with [tails-4](tails-4.md), since the merged reader held finality. It now retires that one, wants every line whatever the labels, and gave 1,200 of 700 before the fix.
