# Under `--distinct`, a log and its longer copy both count

**Found by** a reading of deleted tests, in [k-59](bug-k-59.md). It is open, no fix was tried, and so there is no cost.

**Showed.** 101 calls count as 201. A test of 0.4.1 wanted a refusal.

**Cause.** The flag turns off the comparison of a command's files, but for those with the very same flows.

**Test.** Its script in `test/known`, which is expected to fail.
