# logs-touched: `touch` on a quiet log gave `probe_blind` (partly fixed)

**Found by** a reading.

**Showed.** The notice came if the log had over 256 MiB, or had only just been opened, and lasted until its next line.

**Cause.** Only a sum of the text tells a touch from [a writer inside the file](../following-logs.md#a-writer-that-does-not-append). It was taken at once, at the second scan, and so not of a large file.

**Fix.** It is taken from the first scan on, 32 MiB of all logs in each, whatever their size. Progress waits while it is taken again after a new time.

**Cost.** A large log that does not grow is read through once.

**Left.** A touch before that has ended still gives the notice, since nothing is known of the rest. Comparing the first line's time with the last's was rejected: an old process that drains writes the last line after a new one has written the first.

**Test.** `TestLogThatIsTouchedJustAfterItWasOpenedIsNotBlind` and `TestLargeLogWithANewTimeIsBlindOnlyIfItsTextHasChanged` in `agent/internal/logs`.
