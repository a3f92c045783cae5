# core-13: one heartbeat with an unset clock marked all of history

**Found by** a tester, as core-13.

**Showed.** The time from that run to the next got `flows_lost`.

**Cause.** The heartbeat was taken, and its run recorded at its own time.

**Fix.** A heartbeat whose `clock` is older than all history is refused as `expired`, as its flows would be.

**Cost.** A sender that gives no `clock` is still believed, since it may be replaying.

**Why the rest stays.** A clock that is only weeks slow is refused too; see [core-12](core-12.md). But a probe may spool flows by that clock, and send them once it is right. These are the requests of a machine that did run weeks ago and was then off, and for that one the notice is true. It changes no count.

**Test.** `TestTimesFromBeforeAllHistoryNeitherHoldNorMarkIt` in `test/e2e`, which fails without the fix.
