# oncall-9: whoever scrapes a proxy is a confirmed caller of its backend

**Found by** a tester, as oncall-9. It is partly fixed.

**Showed.** A pooler has a route from port 5432 to db, and a scraper reads its metrics on port 9100. The scraper is a confirmed caller of db, and its own callers were in db's confirmed blast radius.

**Cause.** Step 2 of following applies to every port of a proxy.

**Fix.** Once a proxy has a route to its backend, an edge that uses only other ports is `unrouted` ([whatever the counts](sirens-5.md)). Its caller is only possible in a blast radius.

**Left.** The edge itself stays, and is `confirmed`. Programs rely on step 2 and on that field's meaning, which is that the path was seen in a settled window. A proxy with no route at all has two histories with the same flows: in one, port 9100 serves metrics, and in the other it is a second way to db, whose calls share the pool's connections.

**Tried.** Step 2 was left out for a proxy that has any route. That takes real edges from proxies that are partly routed. It also changes what a final window holds, so it needs a start time in the control log, which an offline recomputation does not have.

**Cost.** One more reading for an answer with an edge through a proxy that has a route. A real caller of a proxy's port with no route is only possible in a radius.

**Test.** `TestOnlyCallersThatARouteTiesToAProxysBackendAreSurelyInItsRadius` in `test/e2e`, which fails without the fix.
