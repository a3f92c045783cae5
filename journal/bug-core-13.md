# core-13: one heartbeat with an unset clock marked all of history

**Found by** a tester, as core-13.

**Showed.** The time from that run to the next got `flows_lost`.

**Cause.** The heartbeat was taken, and its run recorded at its own time.

**Fix.** A heartbeat whose `clock` is older than all history is refused as `expired`, as its flows would be.

**Cost.** A sender that gives no `clock` is still believed, since it may be replaying.

**Test.** `TestTimesFromBeforeAllHistoryNeitherHoldNorMarkIt` in `test/e2e`, which fails without the fix.
