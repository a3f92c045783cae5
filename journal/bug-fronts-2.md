# fronts-2: in open windows, a steady caller's rejections are a possible ghost's in other views

**Found by** a tester, as fronts-2.

**Showed.** Wrong answer, a false all-clear (A13, A15, M2); an ordinary fault. With the same lag, `callee=shop/api` has web failing now. `caller=web`, the whole graph and `callee=shop/*` have `total_ongoing` 0. The blast radius of `shop/*` has web well, and `/metrics/edges?callee=shop/*` has no ratio, so a watch on a namespace pages late. 7dcf193 too. 0.4.0 does not confirm it even for the backend (the script exits 2). Control: all settled.

**Cause.** `frontsOnTheWay` (query/fronts.go) takes no fronts without a callee, and drops those that are asked about, so `vouch` never sees the rows. Fix to try: vouch for them too.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
