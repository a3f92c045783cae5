# crates-3: batches stayed in line behind a spool that was given up

**Found by** a tester of [the fix of tides-9](tides-9.md), as crates-3. That fix caused it.

**Showed.** After `DropKept` of an earlier run's unread batch, `Close` hung, and 20 flows were never sent.

**Cause.** Held batches were let go only as another landed. `Close` also waited behind batches that it would give up.

**Fix.** Both let them go.

**Cost.** None.

**Test.** `TestNoRunWaitsBehindASpoolThatIsGivenUp` in `client`, which fails without the fix.
