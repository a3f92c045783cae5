# vouch-2: open

**Found by** a tester, as vouch-2, in checking the fix of backup-2.

**Showed.** After a restore, a listed lease or route that an import had promised earlier does not count until the import is run again (unattributed, with a notice).

**Cause,** from the tester's reading. A rival has its own workload, so it contests a claim that its lease agreed with.

**Tried.** Nothing: time ran out. The next step: give no rival where an awaited source holds the same owner or backend.

**Test.** `test/known/vouch/listed-but-rivalled.py`, expected to fail.
