# sprints-4: one rejected call made a standing expected failure page for good

**Found by** a tester, as sprints-4.

**Showed.** A stray at a virtual IP stayed among the victim's ports.

**Cause.** The first fix of [klaxons-15](klaxons-15.md) kept every such port for the outage's life.

**Fix.** Rejected calls keep their ports in the cells, and a victim has those that are beyond chance in its latest stretch, as for other failures. A route with no backend port gives the port that was dialled, and with neither it is 65535, which only a declaration for all ports covers.

**Test.** `TestAVictimHasThePortsOfItsRejectedCallsOnlyWhileThoseAreBeyondChance` in `internal/outage`.
