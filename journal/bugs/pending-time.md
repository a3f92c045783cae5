# pending-time: `leases_pending` gave a time to wait for while a lease source was silent

**Found by** a reading.

**Showed.** An empty answer said when it would be known, though nothing could settle until the source returned.

**Cause.** The time came from the slack alone.

**Fix.** It gives none beside a warning that a lease source is behind, stale or contested.

**Cost.** None.

**Test.** `TestAnEmptyAnswerGivesNoTimeToWaitForWhileALeaseSourceStandsStill` in `internal/query`, which fails without the fix.
