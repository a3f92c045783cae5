# k-13: a proxy's refusals for one backend are on an edge to its other

**Found by** a reading of the [admitted faults](../admitted-faults.md), as k-13. It is partly fixed.

**Showed.** A proxy with no routes refused web's calls for db, and went on relaying shop's for search. web had a confirmed, failing edge to search. It and its own callers were also confirmed in search's blast radius, though an `uncertain` row is meant to make them only possible.

**Cause.** Step 2 of following takes all of a window's hops into a proxy to the one service that it called. The radius went by the edge, and not by its row.

**Fix.** An uncertain edge of which a proxy with several backends took no flow is only possible in a radius, at any depth. One stays confirmed if the proxy's own relays to that service failed too, as when it checks a dead backend and looks it up.

**Left.** The edge itself. Two histories have the same flows and leases. In one, port 1 leads to db. In the other it leads to search by a listener that has broken, just as the proxy's own calls to db have ended. So the only right edge is an unresolved one, and step 2, on which programs and final windows rely, gives another. See [moors-7](moors-7.md) for an attempt to change that step. A route for each port, or the role `gateway`, avoids it.

**Cost.** In the second history, a real caller is only possible once the range has none of its good flows. So it is in [davits-9](davits-9.md).

**Test.** `TestRefusalsConfirmNoCallerInTheRadiusOfAServiceThatItsProxyStillReaches` in `test/e2e`, which fails without the fix. `test/known/pagers/limits.py shared-proxy` is expected to fail.
