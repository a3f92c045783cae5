# holds-4: a dead run's delayed first request makes the live run's `last` count for nothing

**Found by** a tester, as holds-4.

**Showed.** The source stays active, and settling stands until it is retired or a later run ends. It came with the fix of [join-1](bug-join-1.md).

**Cause.** Runs are ordered by when they were first heard.

**Fix.** **Not fixed.** Moving a run to the end whenever it states more was tried. The generated histories refuted it at seed 38: a dead run's delayed heartbeat may state more than its successor has. The requests need an order of their own, such as the time at which their run began.

**Cost.** Holding is the safe side.

**Test.** The script in the known issues.
