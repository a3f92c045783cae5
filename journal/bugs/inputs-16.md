# inputs-16: a release was dated at its lease's start

**Found by** a tester, as inputs-16.

**Showed.** A release with `started_at` and `released_at` made an empty lease.

**Cause.** A start stood in for the time of any row.

**Fix.** A release with no `time` is dated by its end, and is refused if it has only a planned one. A `time` that differs from `released_at` is refused.

**Cost.** None.

**Test.** `TestAReleaseIsDatedByItsEnd` in `internal/tools/records`.
