# inputs-15: a planned end hid an earlier release

**Found by** a tester, as inputs-15.

**Showed.** With `until` and an earlier `released_at`, a workload kept 30 calls from after its release.

**Cause.** The end was chosen by the rank of its name.

**Fix.** Every end is read, and the earliest counts.

**Cost.** A second end that is no time is refused.

**Test.** `TestTheEarliestEndOfARowCounts` in `internal/tools/records`.
