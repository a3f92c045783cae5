# tails-3: a log that was taken off the command line was still followed

**Found by** a tester, as tails-3.

**Showed.** 900 of 500 requests counted.

**Cause.** Every saved cursor's log was followed.

**Fix.** The checkpoint has the patterns, and a log that only former ones name is let go.

**Test.** `TestEachLineCountsOnceOrItsTimeHasANotice` in `agent/internal/logs`, and the script.
