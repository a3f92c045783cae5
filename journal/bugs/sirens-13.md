# sirens-13: a probe that ended in a pause of its gateway's calls paged

**Found by** a tester of the fixes that keep a middlebox's outage for longer, which caused it. See [sirens-1](sirens-1.md).

**Showed.** A needless critical page.

**Cause.** Relays were due by the clock.

**Fix.** Only windows with calls count.

**Cost.** More stops of a probe leave a middlebox only a warning ([oncall-1](oncall-1.md)).

**Test.** `TestStoriesThatLookAlikePageOnlyIfTheServiceIsDown` in `test/e2e`, whose story fails without the fix.
