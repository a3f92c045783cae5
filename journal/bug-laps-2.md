# laps-2: a namesake's missing batch gets no notice

**Found by** a tester, as laps-2. It is open, no fix was tried, and so there is no cost.

**Cause.** `doubtful` begins at the whole source's progress.

**Left to try.** Begin no later than the run's own.

**Test.** Its script in `test/known`, which is expected to fail.
