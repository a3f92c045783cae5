# join-1: a delayed copy of a lease source's `last` ended it again

**Found by** a tester, as join-1.

**Showed.** A `last` waited in a paused node, while its retry succeeded and the source came back. Then it ended the source again, settling passed it, and the previous tenant was final.

**Cause.** Lease requests had no order, so every copy of `last` took effect.

**Fix.** A `last` is ignored if its `complete_before` or `now` is behind what the source has sent. A lease request may also name its `run`, and a run that has ended can't end the source again. The Go client names its runs, and its `Close` repeats its last statement. Flow heartbeats follow the same rules.

**Rejected.** Ordering requests by their `clock`. Each attempt has its own, so a repeat would pass for news.

**Cost.** A lease request has one more optional field. A `last` with no run and no time can't be told from its own copy, and always ends the source.

**Why the rest stays.** Such a `last` is only `source` and `last`. Its delayed copy and the next run's real one are the same bytes at the same point, so a rule that ignores one ignores the other, and the source could never end twice. Refusing it would break senders that follow 0.4.0's manual. A `run`, or any time in it, avoids this.

**Test.** `TestADelayedLastDoesNotEndALeaseSourceThatIsBack` and `TestProgressWaitsForAllThatASoundLeaseSourceOwesAndThenMoves`, which generates histories with delays, repeats, restarts and retirements, in `internal/leases/control`, and `TestALeaseSourcesLastRepeatsItsStatementAndEndsItsRun` in `client`.
