# gaps-3: a restart erased a program's `unready`

**Found by** a tester, as gaps-3 and gaps-14, in the fix of [spools-3](spools-3.md).

**Showed.** A program listed its acquires and routes, as the manual said, and answers lost `no_ready_workloads`.

**Cause.** A listing ends the words on readiness that it leaves out, and the Go client's manual did not name them.

**Fix.** A restart's listing ends none if it has none, and never one from after its own time. The manual now names them.

**Cost.** If the restart lost a `ready`, and the program lists no readiness, the `unready` stands, as it did in 0.5.0.

**Test.** `TestAfterARestartAListEndsOnlyTheReadinessThatItSpeaksFor` in `internal/leases/control`.

**Two histories.** A program sends `unready`, restarts, and lists no readiness, as 0.5.0's manual has it. In one the service is still down, and in the other the restart lost its `ready`. The requests are the same. Ending the word was this bug, so the label is wrong in the second.
