# sirens-2: a service that had recovered went on paging

**Found by** a tester of the fixes that keep a middlebox's outage for longer, which caused it. See [sirens-1](sirens-1.md).

**Showed.** A critical page, hours after the outage.

**Cause.** A caller that had left counted for a day.

**Fix.** It counts only while the service has no address, or is unready.

**Cost.** A dead service that keeps its leases loses its page once most callers have given up ([cords-5](cords-5.md)).

**Test.** `TestStoriesThatLookAlikePageOnlyIfTheServiceIsDown` in `test/e2e`, whose story fails without the fix.
