# sprints-12: a service that forwarded to itself in another region paged for its database

**Found by** a tester, as sprints-12.

**Showed.** api in west called api in east, whose database died. Both api and the database paged.

**Cause.** Since the fix of [borders-15](borders-15.md) only a cause in the victim's region counts, and no outage explained one of its own name.

**Fix.** It does if their regions differ.

**Test.** `TestAServiceThatForwardsToAnotherRegionIsExplainedThroughThat` in `internal/outage`.
