# sirens-1: a job that ended behind a scraped proxy paged for its healthy backend

**Found by** a tester of the fixes for [cords-5](cords-5.md), [legs-3](legs-3.md), [legs-10](legs-10.md), [rolls-8](rolls-8.md), [oncall-9](oncall-9.md) and [single ports](one-port-given-up.md). Those also caused sirens-2, 3, 4, 9, 10, 12 and 13.

**Showed.** A needless critical page, in plain use.

**Cause.** Lookups or retries that were as many as the scrapes passed for their relays.

**Fix.** Matching counts show nothing. The rule is gone.

**Cost.** It gives back part of the earlier fixes, as their files say.

**Test.** `TestStoriesThatLookAlikePageOnlyIfTheServiceIsDown` in `test/e2e`, whose story fails without the fix.
