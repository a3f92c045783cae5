# wardens-3: the new command could not change regions at a node of 0.6.0

**Found by** a tester, as wardens-3, and by the roll from 0.6.0.

**Showed.** `regions set` and `regions add` failed with "a ticket is for exactly one of…".

**Cause.** `ChangeRegion` always asked for a ticket, which 0.6.0 has none of for regions.

**Fix.** It sends the change without one if the node calls that request invalid.

**Test.** `TestRollingFromTheLastRelease` in `test/upgrade` joins regions of 0.6.0 with this client.
