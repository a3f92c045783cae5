# oncall-9: Whoever scrapes a proxy is a confirmed caller of its backend

**Found by** a tester, as oncall-9. It is open, and the account is the tester's. A fix that it suggests has not been tried.

Wrong answer, a false confirmed caller, with no warning. It follows O9, but breaks "A `confirmed` edge is a real caller" and "Nothing is guessed", so it needs a decision. It takes plain use. 0.4.1 has it. The README admits this only of refusals.

A pooler with the role `proxy` has a route from port 5432 to db. A scraper reads its metrics on port 9100, as a kubelet would check its health. The scraper is a confirmed, final caller of db, and the scraper's own callers are in db's confirmed blast radius. In the control the pooler is a gateway.

Cause: step 2 of following, in `count/collapse`, applies to every port of a proxy. I would leave a port with no route unresolved once the proxy has a route for another.

Script: `gateways.py scraper-is-a-caller`.

**Test.** Its script in `test/known`, which is expected to fail.
