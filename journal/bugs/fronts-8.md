# fronts-8: calls through a gateway whose relays fail count as having got through (new)

**Found by** a tester, as fronts-8.

**Showed.** Wrong answer, small. checkout is dead. web's direct calls are all rejected, but it calls the gateway 25 times as often, so its row and ratio go; it is only `hit`. 7dcf193 and 0.4.0 list it. Control: another service calls the gateway.

**Cause.** `judge` counts edges with a `via` as served.

**Fix.** Only calls that reached the backend by the same middleboxes count as having got through. In a blast radius, a caller that is both rejected and hit is `failing`.

**Cost.** None.

**Test.** `TestOnlyCallsThatWentTheSameWayGotThrough` in `internal/query`.
