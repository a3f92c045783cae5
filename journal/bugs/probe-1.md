# probe-1: a scale-up stopped a probe's progress for good

**Found by** a tester, as probe-1.

**Showed.** When 300 addresses of a new machine began to call a server, its probe's progress stood still, and no window was final for 5 minutes.

**Cause.** An answer lists at most 256 exceptions. The same 256 sound addresses filled each one, so an older caller behind them was never judged, and it kept the query's time where they were exceptions.

**Fix.** After a full answer, the next query goes at once and is about the addresses after it. A probe that stops asks until all are judged.

**Cost.** A second of finality for each 256 addresses of such a machine, once.

**Test.** `TestAuditGetsPastTheAddressesOfANewMachine` in `agent/internal/probe`. Without the fix, progress stays a minute behind.
