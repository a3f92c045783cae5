# fronts-4: over 64 new fronts behind a gateway make the whole graph partial (new)

**Found by** a tester, as fronts-4.

**Showed.** Broken promise (A8, R5: a healthy cluster); plain use in a large fleet and a range of over 11 minutes. 100 services got their fronts in different windows of 20 minutes, and each rejected one relay. The whole graph, `changes`, `caller=web`, `callee=gw` and gw's blast radius are `partial`, "callers may be missing". Not in 7dcf193 or 0.4.0. Control: the routes are older than the range.

**Cause.** `frontsOnTheWay` now takes the fronts of all that is relayed to, and `readFronts` misses beyond `maxPieces` stretches, however small the failures.

**Fix.** The reading of the whole range is used for a front unless some row failed both inside and outside the windows of its routes. Fronts that are asked about are always read whole.

**Cost.** Over 64 fronts that failed both before and after their routes changed, each in another window, still make the answer `partial`.

**Test.** `TestManyNewFrontsWithRejectionsLeaveAnAnswerWhole` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). The fix and the tests above describe the code before that.
