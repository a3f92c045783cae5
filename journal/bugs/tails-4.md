# tails-4: a clean stop of the log reader made its lines late

**Found by** a tester, as tails-4.

**Showed.** The reader was stopped with SIGTERM for a minute, while a backend failed. Those windows became final with no request and no notice, and the totals had 599 of 800 requests and none of 200 errors. After `kill -9` all counted.

**Cause.** Every stop ended the source, as a probe's does. But a probe can't report the time after its stop, and a reader can.

**Fix.** A stop sends what the logs have, and leaves the source awaited, as the Hubble follower's does.

A reader in its proxy's pod has a new name in each pod, so every rollout would then hold finality, for an hour if three stop together.
It can't tell such a stop from an upgrade. So the fix needs the flag `--last`, which ends the source as before.

**Cost.** A reader that goes for good without that flag holds finality as a killed one does, and leaves `sources_silent` until it is retired.
The last stop of release 0.6.0 still ends its source, so that restart must be quick, or by `kill -9`.

**Test.** `TestAStopEndsTheSourceOnlyIfItIsCalledTheLast` in `agent/internal/logs`. `TestRealProxiesLogsCountOnceThroughRotationAndCrashes` now gives `--last`, since its readers go for good.
