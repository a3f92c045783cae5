# relays-8: an upgrade, and its rollback, changed the ids of outages that had begun slowly

**Found by** a tester, as relays-8.

**Showed.** With no new flow or lease, 8 of 30 ongoing outages changed their ids in a rollback, and 7 in the upgrade.

**Cause.** The next release judges the windows since the last checkpoint again. This one dates an outage again as it goes on, 0.6.0 does not, and an id has the start.

**Fix.** No outage is dated again in a window from before [`upgraded_at`](wardens-13.md). Its script then kept every id in both directions, in three runs of each.

**Cost.** Until the upgrade is finalized, an outage that begins slowly keeps the start with which it was found.

**Test.** `TestAnOutageKeepsItsStartUntilAnUpgradeIsFinalized` in `internal/outage`.
