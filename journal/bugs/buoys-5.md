# buoys-5: dropped, masqueraded datagrams look good if the dropping machine's probe restarts

**Found by** a tester, as buoys-5.

**Showed.** Ten dropped datagrams were good flows, with no possible caller and no notice.

**Cause.** The new run's description replaced the names before the caller's probe had asked about them.

**Fix.** The probe saves its names as it states them, and the next run states them again. Progress waits for the write, so a kill loses only names whose windows get the gap's notice.

**Rejected,** by reading. Saving them with the forwards, at a stop, misses a kill. Holding progress until others have asked misses a caller that is cut off.

**Cost.** A synced write for new names. Progress waits only 2 s for the disk, so a restart while that is frozen or full can still lose them.

**Test.** `TestWordOfAStoppedDatagramGetsBackToItsSender` plays 150 generated histories, and fails without this part of the fix. `TestProgressWaitsForANameToBeSavedButNotForAFrozenDisk` has the wait.
