# fronts-11: 1% of calls rejected at a front is 100% in other views

**Found by** a tester, as fronts-11.

**Showed.** Wrong answer (A13); an ordinary fault. So for the front, the caller's callees and the whole graph, and also for a pattern that matches the front, whose `leasemap_edge_failing_ratio` is 1 and would page. 7dcf193 and 0.4.0 too. Control: they fail at the backend.

**Cause.** as fronts-2, these rows never reach `judge`.

**Fix.** As [fronts-2](bug-fronts-2.md). `/metrics/edges` and exports count such a row once where they have its edge too.

**Cost.** Rejections under 5% of a caller's calls are in no `failing` row, even the front's own. Its edges still have them as `failed`.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`. `TestRejectionsCountOnceWhereAPatternHasTheirEdgeToo` in `internal/serve/metrics`.
