# chores-2: beside a node that went under 0.4.0, a dead probe held finality for an hour

**Found by** a tester, as chores-2.

**Showed.** After an upgrade with one member down, each change of leader made a dead probe one that had stopped as a node went.

**Cause.** Release 0.4.0 did not record when a member fell silent, and a new leader took such a member to have just gone.

**Fix.** A member that is down with no such time went long ago.

**Cost.** One that was silent and draining at the upgrade still has no time, until it is removed.

**Test.** `TestANodeThatWasGivenUpAtNoKnownTimeWentLongAgo` in `internal/node`.
