# verdicts-9: a deep radius misses rejections at a proxy's front if the caller also calls directly (wrong answer)

**Found by** a tester, as verdicts-9. The account is the tester's; "before" means 5e27ad3.

Before too. A14, A18; an outage longer than the range. web is `failing` in orders' radius, and well in db's. Control: the outage began within the range.

Cause, from reading: `blast.suspects` finds the proxy by edges and quiet sightings, and a pair with an edge in the range has no sighting. Fix: use earlier relays too.

**Fix.** None was tried, as for [verdicts-8](bug-verdicts-8.md).

**Test.** Its script in `test/known`, which is expected to fail.
