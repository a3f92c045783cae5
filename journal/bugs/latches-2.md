# latches-2: the chart's log readers hold finality when their machines go

**Found by** a tester, as latches-2. It is open.

**Showed.** Three of four readers got SIGTERM with their proxies, for good. Finality stood at that time until they were retired.

**Cause.** Since [tails-4](tails-4.md) a stop does not end the source, and a reader can't tell its last stop from an upgrade.

| Option | Why it was not built |
|---|---|
| End the source if nothing has the logs open for writing, which a file lease shows | A proxy that starts again before its reader would have its lines taken as late, in windows that are final with no notice. That is tails-4, which is worse |
| End it if every log has been deleted | An autoscaler stops a machine's pods together, so the logs are still there |
| Have the Kubernetes source announce readers with their machines, as it does probes | It would end the notice, but only after the wait. It also needs readers to be named by their machines, and those of release 0.6.0 are not |

**Test.** The script, which is expected to fail.
