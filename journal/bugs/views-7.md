# views-7: a gateway's own call was missing from a blast radius

**Found by** a tester, as views-7.

**Showed.** A gateway called auth itself. The radius of auth was empty, with no warning, if the call went through a proxy, was rejected at a front, or had stopped before the range.

**Cause.** Only a relay straight into the callee, in the range, was taken for an own call.

**Fix.** An own call into any middlebox on the way makes the gateway a possible caller, at every depth. One that fails at a front is a failing call. Shards list the relays of the hour before, and one that carried no edge makes the gateway a quiet caller.

**Left.** No relay is followed, so a gateway behind a proxy is never more than possible, and is not marked as hit. A relay that has stopped, while all the callers that it carried now call directly, is taken for a quiet own call.

**Cost.** A part has one more list. A radius whose first level has only middleboxes now reads the whole graph.

**Test.** `TestAGatewaysOwnCallIsInTheRadiusByEveryPath` in `internal/query`. Five of its six cases fail without the fix.

**Since 0.5.1** a gateway's own call into a proxy is hit while that proxy's relays fail (known-answers-6). The fix is from the work that was set aside. `TestAGatewaysOwnCallIsHitBehindAFailingProxy` fails without it.
