# chores-2: beside a node that went under 0.4.0, a dead probe held finality for an hour

**Found by** a tester, as chores-2.

**Showed.** After an upgrade with one member down, each change of leader made a dead probe one that had stopped as a node went.

**Cause.** Release 0.4.0 did not record when a member fell silent, and a new leader took such a member to have just gone.

**Fix.** A member that is down with no such time went long ago. Any other silent one, such as a drained one, gets the time at which the roster's leader found it so.

**Cost.** A drained member that is stopped counts as having gone at the upgrade, and so can hold finality once.

**Test.** `TestANodeThatWasGivenUpAtNoKnownTimeWentLongAgo` in `internal/node`, and `TestASilenceThatWasRecordedWithNoTimeGetsOne` in `internal/cluster/replica`.
