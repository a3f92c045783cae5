# views-9: a Hubble capture of nodes on one port took quadratic time

**Found by** a tester, as views-9.

**Showed.** 300 nodes of a WireGuard mesh took 45 s, in place of 0.3 s. It came with the fix of [kube-20](kube-20.md).

**Cause.** Every two calls of one port were compared.

**Fix.** Calls from nodes are compared only with calls from others.

**Cost.** Many pods and many nodes that all call from one port are still compared in pairs.

**Test.** `TestAMeshOfNodesOnOnePortIsReadQuickly` in `internal/tools/records`, which fails without the fix.

`loads/files.py one-port` in `test/known` shows the cost, and is expected to fail.
