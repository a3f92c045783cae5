# porches-1: one nearly full disk stopped all finality, though a fuller one did not

**Found by** a tester, as porches-1. Release 0.6.0 has it too.

**Showed.** One node of five had 200 MiB free. It kept its flow log and refused that log's probes, and no window became final. With 100 MiB free nothing was held up.

**Cause.** A leader refuses flows from 256 MiB, but gave up its leads only from 128. The refusals kept it from getting there.

**Fix.** It also hands over after 10 s with under 256 MiB, if most of the group's voters are others with room, and gets no lead back until it has room too.
Calling such a node unfit would be shorter, but an exhausted leader could then not hand over to one that is only nearly full.
Handing over at once was tried first. Where all disks fill together, the leader's is first for its indexes, so flows were taken for half as long again as status had forecast, and a test of that failed.

**Cost.** That disk goes on filling, as a follower's, until it is exhausted.

**Test.** `TestALeaderWhoseDiskAloneIsNearlyFullHandsOver` in `internal/cluster/replica`.
