# vouch-14: open

**Found by** a tester, as vouch-14, in checking the fix of backup-2.

**Showed.** After a restore, a lease file that is imported before a live source lists keeps a lease that the source leaves out (wrong answer).

**Cause,** from the tester's reading. `Table.List` takes any sender's copy as sound. 0.4.0 has it too.

**Tried.** Nothing: time ran out. The next step: let no `events_only` copy keep what an awaited source leaves out.

**Test.** `test/known/vouch/reimport-outvotes-listing.py`, expected to fail.
