# excerpts-6: with random masquerading, a node was a second caller

**Found by** a tester, as excerpts-6.

**Showed.** 2,000 calls gave 68 of the node's. So did a pod that used a port again.

**Cause.** Any use of the pod's port by the node counted as its other view, and only a connection's first window as its start.

**Fix.** Only a view that was folded into it counts, and each window with a SYN is a start.

**Test.** `TestANodesLaterUseOfAPodsPortIsNotItsMask`.
