# sirens-12: a failover to a pooled backend paged

**Found by** a tester of the fixes that keep a middlebox's outage for longer, which caused it. See [sirens-1](sirens-1.md).

**Showed.** A critical page, 20 minutes after the failover.

**Cause.** The new backend never kept up, so the old one was judged.

**Fix.** A service that is first reached after a stop may have taken over.

**Cost.** A leg that has stopped takes one more reading, and a first lookup can end a real page ([legs-3](legs-3.md)).

**Test.** `TestStoriesThatLookAlikePageOnlyIfTheServiceIsDown` in `test/e2e`, whose story fails without the fix.
