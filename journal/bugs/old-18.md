# old-18: tests had been eased, and the fault test missed a planted fault

**Found by** a reading, as old-18. It was checked by someone who wrote none of these tests.

**Showed.** Four commits had given tests more time or a narrower measure after they failed. A Go client whose progress ignored its waiting batches passed the fault test.

| Commit | Verdict | Now |
|---|---|---|
| ff42d06 | Weaker. With a `--delay` of 60 s, progress came nowhere near the late exit. The scenes do need it, since at 5 s they raced the machine | `TestExitThatIsReportedJustWithinTheDelayKeepsItsTime` plays both on a clock of its own, with progress 0.2 s short of the exit. It fails if progress is a second early |
| 294a680 | Right. A new caller's pair has no other real call, so an edge by another way is a true ghost. The filter also stops such an edge from counting as a success | Unchanged |
| a5145b0 | Weaker in one way: the test no longer read the probe's progress. Its bound was tighter. The 20 s more are from 40c7a6c, which allows the other probes 30 s in place of 10, and the benchmark's times follow the pace of 80 s | The lag is the greater of both measures. With progress planted to stand still, 200 of 200 probes fail |
| db21e2f | Right for the simulation and `test/finality`: those limits only catch a hang, and the tests' own bounds are in virtual time. The other packages did not need 20 minutes | They have 12 again |

**Cause of the miss.** A backlog leaves oldest first and several at once, so a batch as old was always in flight, and held progress anyway. It also drained before a window could close.

**Fix.** The fault `client-backlog` adds a probe that has one batch of each kind in flight, and sends one for each eight that it makes. That lasts until the window of its oldest would have closed. The rig checks that such a backlog is there. The other faults, limits and workloads are as they were.

**Cost.** About 80 s of CI.

**Test.** With the loop over `waiting` taken out of `backlog.progress`, 3 runs of 3 broke `final-exact`, `late-once` and `client-delivers`. Without that plant, 4 of 4 broke nothing.
