# probe-15: a call to a NodePort on loopback had no edge

**Found by** a tester, as probe-15.

**Showed.** 20 calls to `127.0.0.1:30080`, which led to a pod on another machine, were in no window, and there was no notice.

**Cause.** The rules left out every packet from a loopback address, and the callee's probe left the masqueraded call to the caller's.

**Fix.** They leave out only packets that are also bound for loopback, so such a call is first copied after NAT. Its opener is the address that the machine's routes give it towards the callee. Conntrack can't be asked, since the port that was dialled is gone by then. A busy connection counts by its callee's packets, as the opener's address can have no other tenant.

**Cost.** One more comparison for each loopback packet, and a route lookup for each such call. A DNS query made this way is not failed for want of an answer.

**Test.** `TestCallToANodePortOnLoopbackIsTheMachines` in `agent/internal/probe`. Without the fix it gets no flow.
