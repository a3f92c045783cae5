# spools-4: one old flow after a restart took the notice off a probe's downtime

**Found by** a tester, as spools-4.

**Showed.** A window in which the probe was dead was final, empty and watched.

**Cause.** By default a run watched from the earliest flow of its first batch.

**Fix.** It does so only if all of that batch is from before the probe's start.

**Cost.** A replay whose first batch reaches the present must set `WatchingSince`. A first batch that has nothing but an old flow is still the same calls as a replay.

**Test.** `TestAnOldFlowAmongLiveOnesDoesNotDateAProbesStart` in `client`.
