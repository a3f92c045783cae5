# ops-1: after a restore, the first probe closes the windows of the others' spools

**Found by** a tester, as ops-1.

**Showed.** A probe that came 120 s after the first had its 20 spooled flows late. The runbook's hold did not help for windows that the backup had settled.

**Cause.** The pause for a replaced cluster's fleet applied only while no window had ever closed, which is never so after a restore. A declared lease source holds settling, and the backup had settled further than it had closed.

**Fix.** Both apply until the restored cluster first closes a window.

**Cost.** After a restore beside running probes, nothing becomes final for `outage-pause`, 5 minutes.

**Test.** `TestARestoredClusterPausesForTheFleetToo`, `TestADeclaredSourceHoldsTheWindowsThatABackupHadSettled`.
