# probe-15: a call to a NodePort on loopback had no edge

**Found by** a tester, as probe-15.

**Showed.** 20 calls to `127.0.0.1:30080`, which led to a pod on another machine, were in no window, and there was no notice.

**Cause.** The rules left out every packet from a loopback address, and the callee's probe left the masqueraded call to the caller's.

**Fix.** They leave out only packets that are also bound for loopback, so such a call is first copied after NAT. Its opener is the address that the machine's routes give it towards the callee. Conntrack can't be asked, since the port that was dialled is gone by then. A busy connection counts by its callee's packets, as the opener's address can have no other tenant.

**Cost.** One more comparison for each loopback packet, and a route lookup for each such call.

**Test.** `TestCallToANodePortOnLoopbackIsTheMachines` in `agent/internal/probe`. Without the fix it gets no flow.

**DNS.** Such a query was at first never failed, which lists-12 mended. A run then showed that one to another port than 53, such as a node port, always failed: the rules did not copy its answer. They now note its sender after NAT too, for one more rule. `TestQueryToLoopbackIsFromTheMachinesMainAddressAndCanFail` and the scene `loopback-query` of `test/known/lanes/limits.py` show it.
