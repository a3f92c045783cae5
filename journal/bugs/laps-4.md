# laps-4: a young predecessor that was first heard late cancelled an announcement

**Found by** a tester, as laps-4.

**Showed.** The cluster was paused for 6 s as a probe started, and its successor was then announced. Windows became final without that one, with no notice.

**Cause.** [The fix of quorums-2](quorums-2.md) went only by when the log stored the run.

**Fix.** A run is also the predecessor if its own `watching_since` is over 2 s before the announced time, unless its clock is proved slow.

**Cost.** An announced run that says so itself, and ends within 5 minutes, is awaited again. One whose clock is proved slow still has 10 s of leeway, and one that gives no `watching_since` is dated as it is heard: a predecessor and the announced run then send the same requests.

**Test.** `TestARunThatBeganBeforeAnAnnouncedTimeIsThePredecessorHoweverLateItIsHeard` in `internal/ingest/flowlog`, which fails without the fix.
