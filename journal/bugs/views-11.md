# views-11: a pattern over many fronts read every shard once for each

**Found by** a tester, as views-11.

**Showed.** With 3,000 fronts whose routes changed at different times, an answer took 6 s, and over 10 minutes with open windows. It came with the fix of [answers-8](answers-8.md).

**Cause.** Each stretch of a route had a reading of its own.

**Fix.** One reading first finds the fronts that have failures, and only those are read apart. That left the tester's script at 4.5 s against its limit of 2 s, and 0.4.0 took 2.2 s. A profile showed each shard indexing all 3,000 routes again for each open window. No hop is followed on a front's route, so shards now take only those of middleboxes, and the script takes 0.25 s.

**Cost.** With failures in over 64 such stretches the answer has the newest, and is partial.

**Tests.** `TestFrontsWithNoFailuresShareOneReading` in `internal/query` and `TestTheRoutesOfFrontsAreNoChangeToAShard` in `internal/count/shard`. Each fails without its half of the fix.
