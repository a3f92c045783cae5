# moves-1: an old disk from a time when its node was drained lost acknowledged writes

**Found by** a tester, as moves-1.

**Showed.** A drained node's disk was copied. The node was resumed and took writes, and then started on the copy, beside a roster voter that had been dead all that time. After enough starts it voted with empty logs. Four nodes counted 0 of 200 flows, and nine counted 990 of 1,000 and said healthy.

**Cause.** A node whose view gave it no group passed its check on the word of any one roster voter, whose view could be as old. It then had no floors, and each pass raised its boot mark.

**Fix.** Such a node asks all the roster's holders. It passes when all have answered, or when the answers show a leader that most voters still follow. Either way it has learnt of its groups by then, and asks their holders. The survey's special case of one witness is gone.

**Cost.** A node that holds nothing waits at its start while the roster has both a missing voter and no leader, or an even number of voters.

**Left.** By reading, a node that does hold groups can still pass on an old view if every other holder that it must ask is as out of date. That takes a group with most of its copies down while the node gains others.

**Test.** `TestADiskThatHoldsNothingDoesNotPassOnTheWordOfAVoterAsOutOfDate` in `internal/cluster/replica`. Without the fix the node passes. `TestANodeThatHoldsNothingNeedsNoDeadVoter` bounds the cost.
