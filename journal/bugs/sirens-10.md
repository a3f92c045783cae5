# sirens-10: a proxy's second dead backend paged nobody

**Found by** a tester of the fixes that keep a middlebox's outage for longer, which caused it. See [sirens-1](sirens-1.md).

**Showed.** It was listed as `reached`.

**Cause.** It had outlived another backend.

**Fix.** Only a service that had been called at most once a minute can be `reached`.

**Cost.** Fewer services are excused as lookups, so a refusing proxy's DNS server can page ([legs-10](legs-10.md)).

**Test.** `TestStoriesThatLookAlikePageOnlyIfTheServiceIsDown` in `test/e2e`, whose story fails without the fix.
