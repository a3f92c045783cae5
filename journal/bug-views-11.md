# views-11: a pattern over many fronts read every shard once for each

**Found by** a tester, as views-11.

**Showed.** With 3,000 fronts whose routes changed at different times, an answer took 6 s, and over 10 minutes with open windows. It came with the fix of [answers-8](bug-answers-8.md).

**Cause.** Each stretch of a route had a reading of its own.

**Fix.** One reading first finds the fronts that have failures, and only those are read apart.

**Cost.** With failures in over 64 such stretches the answer has the newest, and is partial. The tester's script, whose limit is 2 s, still fails: on a busy machine the answer took 4.5 s, and 0.4.0's 2.2 s, since the open windows are now read twice.

**Test.** `TestFrontsWithNoFailuresShareOneReading` in `internal/query`, which fails without the fix.
