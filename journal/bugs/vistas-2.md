# vistas-2: a wider range lost the row of a gateway's own outage

**Found by** a tester, as vistas-2.

**Showed.** An edge that ended at a dead gateway had failures and no row, once the range also had its backend's outage.

**Cause.** The gateway's victim was left out if nearly all its failures, over the whole outage, had rows beyond it.

**Fix.** It has its row whenever the range has failures that end at the gateway, since no other row has those.

**Test.** `TestAGatewaysOwnFailuresHaveItsRowInEveryRange` in `internal/query`.
