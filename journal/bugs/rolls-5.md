# rolls-5: a restore dropped `callee_unprobed` from history

**Found by** a tester, as rolls-5.

**Showed.** A backend that had been called through a machine with no probe had no caller and no warning, and `callers` exited with 0.

**Cause.** When each machine got its probe is in the flow logs, which backups lack.

**Fix.** In a fleet with probes, an answer with no caller says that this is unknown if its range is from a backup.

**Not tried.** Carrying the probes in the backup, which would also keep the warning on edges that end at a node. There is still no warning while [only other senders](vaults-6.md) are back.

**Cost.** Such a fleet gets no all-clear about time before a restore.

**Test.** `TestAFleetOfProbesGetsNoAllClearFromBeforeARestore` in `internal/query`, which fails without the fix.
