# record-1: one delayed request hid a slow clock

**Found by** a tester, as record-1.

**Showed.** A probe's clock was 3 s slow, and its first request was also delayed 0.5 s. A previous tenant was final, with no `clock_skew`.

**Cause.** A doubt kept only the least and greatest of all its offsets, so one outlier kept them from ever agreeing.

**Fix.** A delay only makes a request later, so a clock's error shows as a floor. A doubt also counts the requests that agree with its least delayed, and it is enough that three in four do.

**Rejected.** Judging the latest run of agreeing offsets. Any three in a row in a long queue would then mark the windows of a sound clock for good.

**Cost.** A doubt in a snapshot has two more fields. A slow clock with over a quarter of its requests delayed unevenly still takes 5 minutes to notice.

**Test.** `TestAFewDelayedRequestsDoNotHideASlowClock` in `internal/ingest/flowlog`.

**Since 0.5.0** [a sender can prove that its clock is slow](../slow-clocks.md), as the agents and the Go client do. The notice then comes at once.
