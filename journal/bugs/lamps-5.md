# lamps-5: a victim's page came and went once its dead cause's exporter was back

**Found by** a tester, as lamps-5.

**Cause.** The fix of [bugles-8](bugles-8.md) took an answer at any of the outage's ports for the service's.

**Fix.** Every victim's ports must answer.

**Test.** `TestACauseWhoseExporterIsBackExplainsAVictimBetweenItsTries` in `internal/outage`.
