# ops-7: a rival lease sender used up the reserve

**Found by** a tester, as ops-7.

**Showed.** Two instances under one name took full disks from 124 to 28 MiB in 135 s. Then nothing could be written, not even a retirement.

**Cause.** Each refused request was first logged whole, and a contest kept ticks and idle steps going.

**Fix.** While room is rationed, a rival's request is logged without its events. Nodes tell the leader which instance they hear, and it stops ticking while both go on. With no ticks, refusals need no entry. Idle steps no longer follow the ticks: they go on only while there is something to settle.

**Cost.** Settling resumes 2 minutes after one instance stops, not 1. A rival that tries less than once a minute keeps the ticks going for part of the time.

**The rest.** Such a rival, and the heartbeats of a source that had ended, still used up the reserve, since only their entries can tell whether they matter. The log now [frees any segment](../log-room.md), so control's entries take no room for good, and the ticks no longer stop. That came from the work that was set aside.

**Test.** `TestRivalsTakeNoRoomAndEitherMayBeTheOneThatStays` in `internal/leases/control`, `TestALeaseOutageThatFillsTheDisksEndsWithTheSourcesReturn` in `internal/node`, and `TestAGroupThatKeepsNoEntriesGoesOnBehindAPinnedLogOnExhaustedDisks` in `internal/cluster/replica`.
