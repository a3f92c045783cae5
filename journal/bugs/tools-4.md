# tools-4: a `nodes` command was carried out again by a paused node

**Found by** a tester, as tools-4.

**Showed.** A drain that had been undone came back when the node woke.

**Cause.** That of [backup-11](backup-11.md), on the roster's path.

**Fix.** The same tickets.

**Cost.** See there.

**Test.** `TestALateCopyOfAnOrderChangesNothing` in `test/e2e`.
