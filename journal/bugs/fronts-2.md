# fronts-2: in open windows, a steady caller's rejections are a possible ghost's in other views

**Found by** a tester, as fronts-2.

**Showed.** Wrong answer, a false all-clear (A13, A15, M2); an ordinary fault. With the same lag, `callee=shop/api` has web failing now. `caller=web`, the whole graph and `callee=shop/*` have `total_ongoing` 0. The blast radius of `shop/*` has web well, and `/metrics/edges?callee=shop/*` has no ratio, so a watch on a namespace pages late. 7dcf193 too. 0.4.0 does not confirm it even for the backend (the script exits 2). Control: all settled.

**Cause.** `frontsOnTheWay` (query/fronts.go) takes no fronts without a callee, and drops those that are asked about, so `vouch` never sees the rows.

**Fix.** A question's own rows that end at a front are vouched for and judged as the backend's question does it (query/judge.go), and the result takes their place. The lease table now knows each front's backends.

**Cost.** Up to three more readings while such a row has failures. Such rows have `front` in every view. A machine is found only from its backend, so a node port's rows in the whole graph or among a caller's callees may still be judged alone.

**Test.** `TestRejectionsInOpenWindowsAreConfirmedInEveryView` in `internal/query`.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).
