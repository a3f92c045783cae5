# packets-12: a busy DNS Service with another target port lost 6% of its queries

**Found by** a tester, as packets-12.

**Showed.** At 4,000 lookups a second, 112,300 of 120,000 answered queries were final, with `flows_lost`.

**Cause.** A socket's second query was not copied after NAT, and needed the table of crossings, which was full.

**Fix.** That of [packets-18](packets-18.md): every query is copied after NAT, and none takes room in that table.

**Cost.** As for packets-18.

**Test.** `TestEachQueryIsFollowedToAnotherPortInAnyZone` in `agent/internal/probe`.

The table had grown since the find, so the script no longer failed at its own rate. With a sweep of 40 s and 45 s of queries, the probe lost at least 3,972 flows before the fix, and none of 348,444 after it.
