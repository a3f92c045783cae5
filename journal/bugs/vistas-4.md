# vistas-4: unfiltered `changes` did not say when a pair last failed

**Found by** a tester, as vistas-4.

**Showed.** A row of an ongoing outage had no `last_failed`, where `edges` had one.

**Cause.** The whole graph's links keep no last window.

**Fix.** A victim's row takes the last bad window of its record, if that is in the range. Other rows still lack it; see the known issues.

**Test.** `TestAComparisonOfAllServicesSaysWhenAVictimLastFailed` in `internal/query`.
