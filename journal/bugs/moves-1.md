# moves-1: an old disk from a time when its node was drained lost acknowledged writes

**Found by** a tester, as moves-1.

**Showed.** A drained node's disk was copied. The node was resumed and took writes, and then started on the copy, beside a roster voter that had been dead all that time. After enough starts it voted with empty logs. Four nodes counted 0 of 200 flows, and nine counted 990 of 1,000 and said healthy.

**Cause.** A node whose view gave it no group passed its check on the word of any one roster voter, whose view could be as old. It then had no floors, and each pass raised its boot mark.

**Fix.** Such a node asks all the roster's holders. It passes when all have answered, or when the answers show a leader that most voters still follow. Either way it has learnt of its groups by then, and asks their holders. The survey's special case of one witness is gone.

**The rest.** A node that did hold groups asked only their holders, and those could be as out of date. On twelve real nodes, one node's two witnesses were stopped, and it gained a flow log. Started 15 times on its old disk beside them, it passed, and elected a lagging copy. The cluster forgot 9 of 80 acknowledged batches, counted their repeats again, and said healthy (2 of 2 runs).

So every node now asks the roster's holders in that way. Each later view was committed by most of them, or of their successors, whom the newer view then names. With that the same steps count exactly.

**Rejected.** Surveying again when a view brings a new group. Every move does that, so each would wait for a dead node. And a witness can know of a group's new voter without any new view.

**Cost.** A node waits at its start while the roster has a missing voter, which no fence answers for, and no leader. At first the voters also had to be odd in number, but a drain beside a dead voter keeps them even for minutes, and that matters only to a node that may have a vote there.

**Assumed.** A witness gives the view that it has applied, which may trail its log. All the roster's voters would have to trail it for as long as a whole move takes. The searches do not model that.

**Tests.** `TestADiskThatHoldsNothingDoesNotPassOnTheWordOfAVoterAsOutOfDate` and `TestAnOldDiskDoesNotPassOnTheWordOfWitnessesThatHaveMissedAMove` in `internal/cluster/replica`. Without the fix the node passes. `TestANodeThatHoldsNothingNeedsNoDeadVoter`, `TestARosterThatIsHeldInMidMoveHoldsUpNoRestart` and `TestANodeThatSharesNothingWithTheRostersVotersNeedsNoDeadOne` bound the cost.

**An attempt to break that assumption** failed. In the simulator, a drained node of seven was resumed while one of the roster's five voters had a hung disk, and the others' syncs took up to 400 ms. All lost power as the node got its first vote.
In all 60 runs, at least three voters came back with a view that named it. In 60 more, all five disks hung once it was listed as a learner, and it was not seen to get a vote. A voter saves each view in the same log as the entries after it, so by reading it would take all of them to stop applying while they go on writing. That is no proof.
