# sirens-4: an outage made a real caller only possible

**Found by** a tester of the fixes that keep a middlebox's outage for longer, which caused it. See [sirens-1](sirens-1.md).

**Showed.** A caller that was hit left the confirmed blast radius.

**Cause.** Retries and refusals spoiled the counts that tied it.

**Fix.** No edge is `unrouted` while those fail.

**Cost.** A scraper was confirmed during an outage ([sirens-5](sirens-5.md)).

**Test.** `TestAnOutageTakesNoCallerOfAnUnroutedPortOutOfTheRadius` in `test/e2e`, which fails without the fix.
