# rolls-1: a restarting node reset the cluster's counters

**Found by** a tester, as rolls-1.

**Showed.** A rolling restart made `LeasemapLateFlows` pending for a flow that had been late long before.

**Cause.** A node with no current copy of control gave 0 for both counters.

**Fix.** It leaves them out until it is healthy or knows of a flow.

**Cost.** None.

**Test.** `TestAStartingNodeResetsNoCounterOfTheCluster` in `internal/serve/metrics`, which fails without the fix.
