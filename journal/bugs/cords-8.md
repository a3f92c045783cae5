# cords-8: a healthy edge was hit if its caller also used a failing port

**Found by** a tester, as cords-8.

**Showed.** `callees` and the map marked both of a caller's edges through two gateways, and only one port was refused.

**Cause.** They matched a row by its relay and callers, since it did not name its routes.

**Fix.** The row has `onward`, the rest of the path of each edge behind it, and both match by that.

**Cost.** One more field.

**Test.** `TestGeneratedOutagesOfOneRelaysPortsKeepTheirOwnTimesAndVictims` in `test/e2e`, and `TestThePageKeepsARelaysPortsApart` in `internal/serve/web`. Both fail without the fix.
