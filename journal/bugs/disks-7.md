# disks-7: after a restart, one node listed other late callers than the rest

**Found by** a tester, as disks-7.

**Showed.** Late flows over a day old went through a proxy whose backend changed within their hour. A restarted node no longer listed a caller at that backend, and the others did.

**Cause.** Each replica joins an hour's late windows on its own schedule, and a late hop was followed on the late evidence of its own pile.

**Fix.** Where history keeps only hours, it is followed on the late evidence of its whole hour, joined or not, as it already was on the hour's other hops.

**Rejected.** Joining only windows with equal evidence keeps the finer answer, but replicas would still differ once more late rows came for a joined hour.

**Cost.** Such a caller's late row ends at the proxy on every node, and the backend's answer has the proxy's late row and `late_flows`. A question about those hours goes through their late windows twice.

**Test.** `TestRollingUpLateRowsChangesNoAnswer` in `internal/count/shard`.
