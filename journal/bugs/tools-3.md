# tools-3: a node without the leases was given a flow log to lead

**Found by** a tester, as tools-3.

**Showed.** A node came back with an empty disk. After 4 s it led a flow log, which acknowledged batches and counted none until 2 GB of leases were copied. Every node's answers stood still for 15 s.

**Cause.** Whether a replica was fit to lead depended on its own group alone.

**Fix.** It is also unfit while its node is catching up with a group that is everywhere. It is handed no lead, and passes on one that it wins after 2 s. With 1 s, a new cluster of 12 moved a lead for nothing, since a learner there has one heartbeat a second.

**Cost.** The other nodes lead more until the copy ends.

**Test.** `TestANodeLeadsNothingUntilItHasWhatIsEverywhere` in `internal/cluster/replica`. Without the fix, the node leads.
