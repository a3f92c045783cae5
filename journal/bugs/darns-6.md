# darns-6: one call to a new service took away a dead backend's warning

**Found by** a tester of the fix for [bells-6](bells-6.md), which caused half of it.

**Showed.** A proxy had stopped trying its backend. There was no warning if it had made one call to a new service in the hour before, or after.

**Cause.** Any new service was taken for the backend's successor.

**Fix.** A successor needs five good flows, or another call after the stop.

**Cost.** A move to a pool of under five connections that is not seen again gets the warning ([darns-9](darns-9.md)).

**Test.** `TestGeneratedStopsThatFlowsCannotDecideWarnOnlyWithASignAndNeverPage` in `test/e2e`, which has such calls now, and fails without the fix.
