# buoys-5: dropped, masqueraded datagrams look good if the dropping machine's probe restarts

**Found by** a tester, as buoys-5. It is open, no fix was tried, and so nothing was paid for one.

**Cause,** by reading. The new run's description replaces the names before the caller's probe has asked about them.

**Left to try.** Keep the names with the forwards that a run saves.

**Test.** Its script in `test/known`, which is expected to fail.
