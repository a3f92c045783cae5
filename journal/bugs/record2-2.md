# record2-2: the hold for probes beyond a partition is forgotten with the logs' leaders

**Found by** a tester, as record2-2.

**Showed.** 38 of 100 batches were late, with no notice.

**Cause.** When a node had gone was only in a leader's memory, so each new leader took it for having just gone.

**Fix.** A new leader goes by the roster's `SilentSince`.

**Cost.** None.

**Test.** `TestANewLeaderGoesByWhenANodeWent`.
