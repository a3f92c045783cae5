# verdicts-7: an outage of 60 s was dated 20 minutes back

**Found by** a tester, as verdicts-7. It came with 666e5d54, which fixed [fronts-2](fronts-2.md) and others.

**Showed.** Wrong answer. 0.5% of a caller's calls always failed at the backend, and others began to be rejected at its front. The backend's row was ongoing since the start of the range.

**Cause.** That row was ongoing by the sum, but dated by its own strays.

**Fix.** It is dated by the series of the sum.

**Cost.** One more series is read for such a row.

**Test.** `TestARowBesideRejectionsIsDatedWithThem` in `internal/query`.
