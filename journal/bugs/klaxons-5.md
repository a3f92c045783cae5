# klaxons-5: a scraper resolved a page behind a virtual IP

**Found by** a tester. The page went within 10 minutes of its victims giving up.

**Cause.** Other calls were kept from diluting an outage only if its failures had a port.

**Fix.** [The rule](../lost-pages.md#2-a-page-follows-its-victims) has it, and its cost.

**Test.** `TestAPageComesStaysAndGoesThroughSeveralFaults` in `internal/outage/observe`.
