# oncall-9: Whoever scrapes a proxy is a confirmed caller of its backend

**Found by** a tester, as oncall-9. It is open, and the account is the tester's.

Wrong answer, a false confirmed caller, with no warning. It follows O9, but breaks "A `confirmed` edge is a real caller" and "Nothing is guessed", so it needs a decision. It takes plain use. 0.4.1 has it. The README admits this only of refusals.

A pooler with the role `proxy` has a route from port 5432 to db. A scraper reads its metrics on port 9100, as a kubelet would check its health. The scraper is a confirmed, final caller of db, and the scraper's own callers are in db's confirmed blast radius. In the control the pooler is a gateway.

Cause: step 2 of following, in `count/collapse`, applies to every port of a proxy. I would leave a port with no route unresolved once the proxy has a route for another.

**Why it stays.** Two histories have the same flows. In one, port 9100 serves metrics. In the other it is a second way to db that nobody gave a route, and its calls share the pool's connections. Release 0.5.0 promises the edge of the second.

**Tried.** Step 2 was left out for a proxy that has any route. `TestCallsThatAreWitnessedAtAFrontAreNotSurelyGoneAndAProxysOwnPortPagesForNobodyElse` then failed: a row that ends at a proxy keeps no port, so its refusals count for the backend. That could be mended. But the rule takes real edges from proxies that are partly routed, and does nothing for one with no route. It also changes what a final window holds, so it needs a start time in the control log, which an offline recomputation does not have. It belongs in a release that may change the rules of following.

Script: `gateways.py scraper-is-a-caller`.

**Test.** Its script in `test/known`, which is expected to fail.
