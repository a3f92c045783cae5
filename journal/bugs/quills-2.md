# quills-2: a new log's lines that were written late were dropped

**Found by** a tester, as quills-2.

**Showed.** nginx buffered a new log for 25 s, and its first 100 requests were missing, with no notice. It came with [the floor](../following-logs.md#proof-and-no-guesses), and was never released.

**Cause.** Any new file whose first request was older than progress was taken for a text that had been read.

**Fix.** A new log has no floor if it was seen with no request. Nor has it if its first request is from the last hour, later than the first start, and that of no file that has been read.

**Cost.** An excerpt of a log that is put under a followed name counts again, as in release 0.6.0.

**Test.** `TestLinesOfANewLogCountThoughTheyWereBufferedForLongerThanTheDelay` and `TestNewLogThatAppearsWithOldLinesCountsUnlessTheyHaveBeenRead` in `agent/internal/logs`.
