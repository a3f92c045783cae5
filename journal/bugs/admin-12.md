# admin-12: a restored cluster's hold ended after `silence`, and not `outage-pause`

**Found by** a tester, as admin-12.

**Showed.** With `outage-pause` at 120 s and `silence` at 15 s, a probe that came 60 s after the first had its spool late.

**Cause.** The sign of an earlier cluster was a run whose first batch was still awaited, and that wait ends after `silence`.

**Fix.** The sign is a run that has batches here, but not its first.

**Cost.** None.

**Test.** `TestALogStillReplacesAClusterOnceTheMissingStartIsPassedOver` in `internal/ingest/flowlog`.
