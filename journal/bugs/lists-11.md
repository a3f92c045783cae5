# lists-11: a call to a node port on 127.0.0.1 is unattributed if the pod is local

**Found by** a tester, as lists-11.

**Showed.** It came from the bridge's address, which has no lease.

**Cause.** The caller was given the address on the way to the callee.

**Fix.** For a guest it is given that of the default route, if there is one.

**Cost.** One more route lookup for each such call.

**Test.** `TestQueryToLoopbackIsFromTheMachinesMainAddressAndCanFail`.
