# history-5: a paused node lowered retention again

**Found by** a tester, as history-5. It is [backup-11](backup-11.md), which has the cause, fix, cost and test.

**Showed.** `retention` was set to 2h on an empty cluster, and back to 30d. A day of history was loaded. The paused node woke, and 3 of 24 final flows were left.
