# inputs-9: lease sources did not learn new nodes

**Found by** a tester, as inputs-9.

**Showed.** After a move to new machines, a `LeaseSource` dialled the old ones for ever.

**Cause.** The router asked who the nodes are only once, and after a failure.

**Fix.** Commit 388893b has it ask every 10 s while requests succeed.

**Cost.** One small request in 10 s.

**Test.** `TestAClientLearnsTheNodesLateAndAStartingNodeTakesNoneAway` in `client`.
