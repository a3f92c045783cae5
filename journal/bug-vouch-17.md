# vouch-17: open

**Found by** a tester, as vouch-17, in checking the fix of backup-2.

**Showed.** After a restore, a workload that two sources leased at different times stays the owner though both leave it out (wrong answer).

**Cause,** from the tester's reading. `releaseStale` spares the later lease for the earlier one's sake, and nothing looks at it again. 0.4.0 has it too.

**Tried.** Nothing: time ran out. The next step: as the last source lists, end what was spared and is not listed.

**Test.** `test/known/vouch/both-leave-it-out.py`, expected to fail.
