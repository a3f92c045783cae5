# verdicts-10: rejections at a gateway's front followed the wrong route

**Found by** a tester, as verdicts-10. It came with 666e5d54, which fixed [fronts-2](fronts-2.md) and others.

**Showed.** Wrong answer. Calls to a port with no route were charged to another port's backend. If the gateway's route moved during the rejections, the new backend got them all.

**Cause.** Ports were not checked where a front had one aim, and the route was that of the last failure's window.

**Fix.** Ports are checked before a gateway is followed. A row is not followed past a gateway whose route differs between its first and last failures.

**Cost.** Such a row was only the gateway's and the front's, and a route that moved and moved back was not noticed. [rulings-4](rulings-4.md) says where that still holds. A front with one route is still followed where raw flows are gone.

**Test.** `TestRejectionsAreNotFollowedByARouteThatTheyDidNotTake` in `internal/query`.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).
