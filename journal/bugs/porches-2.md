# porches-2: release 0.6.0's reader panicked on a newer one's directory

**Found by** a tester, as porches-2.

**Showed.** It did so at each start, once the cluster had been finalized.

**Cause.** A step of version 1 had a batch of version 4.

**Fix.** From its first such batch on, a directory has version 2, which that release refuses by name.

**Test.** `TestADirectoryKeepsTheVersionOfRelease060UntilItHasABatchThatThisCannotParse` in `agent/internal/spool`.
