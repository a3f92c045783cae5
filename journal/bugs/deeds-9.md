# deeds-9: a dead pod decided its service's team

**Found by** a tester, as deeds-9.

**Showed.** When the last running pod went, the page went to the team of one that had been evicted long before.

**Cause.** With no running holder, the newest finished one spoke for the service.

**Fix.** One that had finished while another ran never speaks again. After a restart that goes for all that finished before the source's progress, and the map keeps what it was told.

**Cost.** If a source restarts at a map that lacks its labels, an idle CronJob has no team until its next run.

**Test.** `TestAServiceThatLosesItsLastHolderKeepsItsTeam` in `agent/internal/ledger`.
