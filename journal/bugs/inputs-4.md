# inputs-4: a refused batch left its windows final and unmarked

**Found by** a tester, as inputs-4.

**Showed.** One row of 60,000 was older than history, so its batch was refused. `callers` gave an all-clear for that time.

**Cause.** A missing `seq` is noticed only if its source has a later one.

**Fix.** Each refused batch with flows inside history gets a source of its own, which reports them as lost over their span before the holds end. Sending the batch without its old flows was rejected: its contents would change as history moves, and a second import would be a conflict.

**Cost.** One source and two requests for each such batch. Its good flows are still not counted.

**Test.** `TestWhatAnImportLacksIsMarkedOnItsWindowsAlone` in `test/e2e`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). Only the flows from before all history are refused, and the others count.
