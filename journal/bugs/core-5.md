# core-5: two nodes that restarted together could not agree on the time

**Found by** a tester, as core-5.

**Showed.** One node of three was dead, and another's clock was 5 s fast. After both live nodes restarted, every write got 429, and the status did not say why.

**Cause.** Two clocks that differ have no median, and both nodes had forgotten which was wrong.

**Fix.** Each node saves how far its clock is from the cluster's, whenever that has changed by half a second, and tells its peers. If the clocks differ and nobody knows the cluster's, they are compared again without those skews.

**Rejected.** Taking the earlier of the two. If that one is wrong, valid data is refused for good as `future_time`.

**Cost.** A new value in the store. If a clock goes wrong while both nodes are off and the third is dead, nothing can tell which, so writes still wait. The status then names the two clocks.

**A limit.** That takes a dead node and a wrong clock on a second, while one fault at a time is promised. The two see the same whichever clock moved, so any choice is a guess, and a wrong one refuses valid data for good. They refuse with 429 instead, which loses nothing. The test's last part shows it.

**Test.** `TestTwoNodesThatRestartRememberWhoseClockIsWrong` in `internal/cluster/replica`.
