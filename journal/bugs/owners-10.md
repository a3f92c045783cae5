# owners-10: a `watching_since` in the future kept later runs from ending

**Found by** a tester, as owners-10.

**Showed.** A run said that it had watched since next year. The next run's `last` was ignored, and every window until then would have had `flows_lost`.

**Cause.** Nothing bounded `watching_since`, which ordered the runs and marked the gaps between them.

**Fix.** One that is past `future-limit` is replaced by the request's first flow, or else the cluster's clock. Those that 0.4.0 stored are replaced at the upgrade. See also [clients-11](clients-11.md).

**Rejected.** Refusing it with 422. A probe repeats that time in every request, so all its sound flows would be refused.

**Cost.** None.

**Test.** `TestAWatchingSinceInTheFutureMarksNothingAndHoldsNothing` in `internal/ingest/flowlog`.
