# taps-10: a probe whose disk hangs does not end its source on SIGTERM

**Found by** a tester, as taps-10.

**Showed.** 70 s after SIGTERM its source was active and silent, and held finality.

**Cause.** `publisher.stop` wrote the file `forwards` with no time limit, before the source ended.

**Fix.** It waits 2 s for that write.

**Cost.** If the file is not written, calls that other probes still hold get a notice, as after a kill.

**Test.** `TestHungDiskDoesNotKeepAPublisherFromStopping` in `agent/internal/probe`.
