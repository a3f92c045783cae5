# judge-late: answers were stale because the judge rested, or read everything twice

**Found by** the benchmark, in a new cluster's first minute and when its control leader was killed.

**Showed.** Hundreds of answers were marked stale though their counts were fresh. `leasemap status` said Healthy however late the judge was.

**Cause and fix.** [The cost of the judge](../cost-of-the-judge.md#lateness) has each. The status now has a problem once outages have not been judged for a minute, and prints a backlog.

**Test.** `pace_test.go` in `internal/outage/judge`, and `TestStatusNamesAJudgeThatIsBehind` in `internal/query`.
