# lamps-1: a repaired service paged for an hour if a caller at another port had ended meanwhile

**Found by** a tester, as lamps-1.

**Cause.** The fix of [bugles-1](bugles-1.md) let any victim with 5% of the calls keep the page.

**Fix.** One with under half of them keeps it only for a minute after its last try.

**Test.** `TestALesserVictimAtAnotherPortKeepsAPageOnlyWhileItTries` in `internal/outage`.
