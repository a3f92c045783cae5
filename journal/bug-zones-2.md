# zones-2

**Found by** a tester, as zones-2. It is open, and no fix has been tried.

**Showed.** If two clocks of three run fast and one is set right, all answers are marked stale while the other stays wrong (a needless label; new in 0.5.1).

**Cause,** by reading. `Witness.Note` takes a time that leapt ahead as agreed, so its correction is a fall. It came with the fix of moves-5, whose bug was worse.

**Test.** Its script in `test/known`, which is expected to fail.
