# wharfs-2: a node port that moved to a Service with no pods kept its route

**Found by** a tester, as wharfs-2.

**Showed.** A healthy service had the calls that the other Service rejected.

**Cause.** A port with no pods keeps the route on record, and that record did not say which Service it was from.

**Fix.** It does, and a route goes on only under that Service.

**Cost.** A UID in the directory for each such route. The port has no route until its new Service has pods.

**Test.** `TestNodePortThatMovesLeavesItsRouteBehind` in `agent/internal/kube`.
