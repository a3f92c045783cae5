# upgrade-11: a drained node never learned a peer's new address

**Found by** a tester, as upgrade-11.

**Showed.** It refused the flows of that peer's log, and said that it was healthy.

**Cause.** The roster's address was taken only for a peer that had never been heard, and this peer had no reason to write.

**Fix.** It is also taken whenever it changes.

**Cost.** None.

**Test.** `TestADrainedNodeLearnsANewAddress` in `internal/cluster/replica`. Without the fix, writes keep failing.
