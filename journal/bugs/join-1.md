# join-1: a delayed copy of a lease source's `last` ended it again

**Found by** a tester, as join-1.

**Showed.** A `last` waited in a paused node, while its retry succeeded and the source came back. Then it ended the source again, settling passed it, and the previous tenant was final.

**Cause.** Lease requests had no order, so every copy of `last` took effect.

**Fix.** A `last` is ignored if its `complete_before` or `now` is behind what the source has sent. A lease request may also name its `run`, and a run that has ended can't end the source again. The Go client names its runs, and its `Close` repeats its last statement. Flow heartbeats follow the same rules.

**Rejected.** Ordering requests by their `clock`. Each attempt has its own, so a repeat would pass for news.

**Cost.** A lease request has one more optional field.

**Then.** A `last` with no run and no time is the same bytes as its delayed copy, so no rule can take one and ignore the other. But both can be refused, since only the real one has a sender to hear that. So it gets 400 if the source has ended before and is back, unless it has a new event, or a `clock` from after that end. The Go client of 0.4.0 sends one. A sender by hand that ends more than once with a bare `last` must change. A `last` that was never acknowledged may still take effect late, as any such write may.

**Test.** `TestALastThatCannotBeToldFromItsCopyIsRefused`, `TestADelayedLastDoesNotEndALeaseSourceThatIsBack` and `TestProgressWaitsForAllThatASoundLeaseSourceOwesAndThenMoves`, which generates histories with delays, repeats, restarts and retirements, in `internal/leases/control`, and `TestALeaseSourcesLastRepeatsItsStatementAndEndsItsRun` in `client`.

**Checked.** A second tester confirmed that the original script without runs is wrong: it demands 200 for the delayed copy. Its replacement checks the same outcome, but takes any error where it should take only 400.
