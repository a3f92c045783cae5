# vouch-6: open

**Found by** a tester, as vouch-6, in checking the fix of backup-2.

**Showed.** A lease file with an ended row from before all history is refused with `expired`, so after a restore its lasting leases are unattributed until it is edited.

**Cause,** from the tester's reading. `tryOldEvents` sends the old rows, and their refusal stops the import.

**Tried.** Nothing: time ran out. The next step: skip old terms that have ended.

**Test.** `test/known/vouch/file-older-than-history.py`, expected to fail.
