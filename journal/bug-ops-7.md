# ops-7: a rival lease sender used up the reserve

**Found by** a tester, as ops-7.

**Showed.** Two instances under one name took full disks from 124 to 28 MiB in 135 s. Then nothing could be written, not even a retirement.

**Cause.** Each refused request was first logged whole, and a contest kept ticks and idle steps going.

**Fix.** While room is rationed, a rival's request is logged without its events. Nodes tell the leader which instance they hear, and it stops ticking while both go on. With no ticks, refusals need no entry. Idle steps no longer follow the ticks: they go on only while there is something to settle.

**Cost.** Settling resumes 2 minutes after one instance stops, not 1. A rival that tries less than once a minute keeps the ticks going for part of the time.

**Left.** Two scripts in `test/known` show that such a rival, and the heartbeats of a source that has ended, still use up the reserve. Either request may be the one that must hold settling back, and only its entry can tell. Refusing it unrecorded would let windows settle without that source, which is worse than the hang.

**Test.** `TestRivalsTakeNoRoomAndEitherMayBeTheOneThatStays` in `internal/leases/control`.
