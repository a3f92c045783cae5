# admin-4: a blast radius's export hid an outage at a front or a refusing proxy

**Found by** a tester, as admin-4.

**Showed.** The export had no failed flow, and the `confirmed` list no `trouble`.

**Cause.** The search kept a caller's busiest call, and the export added only the failing rows that were relays.

**Fix.** A call keeps the trouble of its rejections, and the export has each front's row once.

**Cost.** None. Beyond the first level, a refusing proxy's counts are still only in the ranking.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.
