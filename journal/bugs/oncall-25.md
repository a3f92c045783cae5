# oncall-25: a steady partial outage was dated minutes late, as exact

**Found by** a tester, as oncall-25.

**Showed.** With one pod of ten dead, all 20 callers' rows began 390 to 1,090 s after its death.

**Cause.** Any minute with under 5% failed ended a spell, and chance gives those often at 10%.

**Fix.** Such a minute must be three standard deviations better than the spell. A minute with no failures still ends it, but the row has `or_earlier` if that may be chance and it was failing before.

**Cost.** A spell may be searched further back.

**Test.** `TestASteadyPartialOutageIsNotDatedByALullAsExact` in `internal/query`, which fails without the fix.
