# gaps-3: a restart erased a program's `unready`

**Found by** a tester, as gaps-3, in the fix of [spools-3](bug-spools-3.md).

**Showed.** A program listed its acquires and routes, as the manual said, and answers lost `no_ready_workloads`.

**Cause.** A listing ends the words on readiness that it leaves out, and the Go client's manual did not name them.

**Not changed.** It stays so, since the `ready` may be what the restart lost. The manual now names them, and a program that sends readiness must list it.
