# inputs-23: a partial file on a read-only disk kept a probe from starting

**Found by** a tester, as inputs-23.

**Showed.** `NewProbe` failed, and no synced batch was sent.

**Cause.** `scan` returned the error of removing the file.

**Fix.** It passes over the file.

**Cost.** None.

**Test.** `TestAPartialFileThatCannotBeRemovedIsPassedOver` in `client`.
