# tails-19: with `--from-start`, one old line lost the new ones

**Found by** a tester, as tails-19.

**Showed.** None of 500 new lines counted, and all history got `flows_lost`.

**Cause.** The cluster refuses a whole batch that has a line from before its history, and the loss was dated from that line.

**Fix.** The sender asks when history starts, and sends the batch without the older lines, which have no window. If its run began before that, its clock was slow, and the batch is a loss as before.

**Left.** An unreadable line among those that `--from-start` reads still marks all the time since the first, since a batch can't date a loss.

**Test.** `TestLinesFromBeforeAllHistoryLoseNoOthersUnlessTheClockWasSlow` in `agent/internal/spool`.
