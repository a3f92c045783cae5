# steady-1: the judge stalled on one address with many claims

**Found by** a tester, as steady-1, from a failure of `TestPromisesHoldAcrossRegions` at 0.6.0.

**Showed.** With 2,000 claims on one address every answer was stale, and a fresh follower called final outages provisional for 7 s.

**Cause.** The judge went through all of an address's claims for each of them. After two slow passes the leader rested, and only the leader stores outages.

**Fix.** None was needed by then. A small cluster's judge [follows each watermark](../fault-runs-0.6.0.md#a-slow-judge-and-a-restarted-one) however slow it is. The tester's script gives no stale answer in 50.

**Test.** `TestAnOutageIsSoonFinalAtAFollowerThoughTheLeadersPassesRest`, which the tester saw fail at 0.6.0.

**Left.** A leader whose open windows have over 50,000 rows, or that is short of memory, still rests for up to 25 s. That was read, and not run.
