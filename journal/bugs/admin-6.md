# admin-6: a few rejections at a front were all of a caller's calls

**Found by** a tester, as admin-6.

**Showed.** With 1% rejected, `leasemap_edge_failing_ratio` was 1.

**Cause.** A front's row has only the rejected calls, and was judged alone.

**Fix.** Its counts, and its spell, include the caller's flows that got through to the backend.

**Cost.** Rejections under 5% show only in a question about the front, or about the caller's callees. The backend's edges are read once more while a front has failures.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`. `TestFlowsThatGotThroughCountOnceInARatio` in `internal/serve/metrics`.
