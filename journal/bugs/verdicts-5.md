# verdicts-5: one stray failure made a healthy service's caller failing now

**Found by** a tester, as verdicts-5. It came with 666e5d54, which fixed [fronts-2](fronts-2.md) and others.

**Showed.** A false page. A front was over a healthy backend and a dead one, and rejected one call. Or direct calls were rejected, and one call through a gateway failed.

**Cause.** The sum had every backend's failures, and its verdict went to all the ways of a pair.

**Fix.** Where a port has several backends, the failures of one that is failing by itself are left out of the sum. A row beside a front's has only the ways that were summed.

**Cost.** At such a port, rejections under 5% have no row beside that backend's own.

**Test.** `TestOneBackendsFailuresAreNotAnothers` and `TestRejectedDirectCallsSayNothingOfThoseThroughAGateway` in `internal/query`.
