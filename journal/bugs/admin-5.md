# admin-5: a rare caller that was rejected at a front never paged

**Found by** a tester, as admin-5.

**Showed.** Between its calls the alert's rule had no series.

**Cause.** No edge counts a rejection, so `leasemap_edge_failed_flows` was 0.

**Fix.** `leasemap_edge_failing_ratio` is 1 for a caller that was rejected at a front, if all of its five or more flows in 5 minutes failed. Adding rejections to `leasemap_edge_flows` was rejected: that series counts edges, and a test holds it to them.

**Cost.** None.

**Test.** `TestARareCallerThatIsAlwaysRejectedIsFailingBetweenItsCalls` in `internal/serve/metrics`.
