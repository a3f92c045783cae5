# wharfs-8: a scraper joined the confirmed radius whenever its proxy's real callers paused

**Found by** a tester of the fix for [sirens-4](sirens-1.md), which caused it.

**Showed.** In a job's pauses, the scraper and its own callers were confirmed.

**Cause.** Calls that went on after the last relay passed for an outage, in which no edge was `unrouted`.

**Fix.** That of [sirens-5](sirens-5.md), which deletes that rule. So are the **cost** and the **test**.
