# nflog-1: a probe that opens just after another has closed can be refused its NFLOG group

**Found by** a test.

**Showed.** `operation not permitted`, once, in `TestPacketsWaitOnInAQueueWhileProbesComeAndGo`.

**Cause.** Probably a child process of another test, which keeps every socket until it execs. A kept socket gives the same error.

**Fix.** Closing unbinds the group.

**Cost.** None.

**Test.** `TestAClosedProbeFreesItsGroupThoughItsSocketLivesOn`.
