# drains-2: moves that waited for a silent zone held up others

**Found by** a tester, as drains-2. The fix of [zones-1](zones-1.md) caused it, and it was in no release.

**Showed.** One node of zone c was dead and the other draining. A drain in zone a had not begun after 60 s.

**Cause.** The roster placed zone c's copies in the other zones, where their leaders would give them no vote. They took up all places for arriving copies.

**Fix.** The roster makes no such placement.

**Cost.** None.

**Test.** `TestADrainThatWaitsForASilentZoneHoldsUpNoOther` in `internal/cluster/roster`.
