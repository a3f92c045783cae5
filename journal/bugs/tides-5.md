# tides-5: a batch overtook the heartbeat that reported a loss

**Found by** a tester, as tides-5.

**Showed.** A probe with inferred progress missed 33 s, and said so during a cut. A live batch arrived first, and only the present was marked.

**Cause.** A heartbeat has no `seq`, so its loss began wherever the source had got as it came.

**Fix.** It begins no later than its `watching_since`, which is the latest time that its sender had had acknowledged. The run's own start does not count so, since other senders repeat that in every request. The Go client then adds a nanosecond.

**Cost.** A sender that moves its `watching_since` seldom gets wider notices.

**Test.** `TestAHeartbeatsLossReachesBackToWhereItsSenderHadGot` in `internal/ingest/flowlog`, which fails without the fix.
