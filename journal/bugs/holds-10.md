# holds-10: runs that each lacked `seq` 1 held finality for as long as they kept coming

**Found by** a tester, as holds-10.

**Showed.** A sender began a run every 8 s, each with its first batch refused. Its progress stayed 0.

**Cause.** A run that lacks its start, and gives no `watching_since`, held the source at 0. Some run always did.

**Fix.** When a gap has had its wait, the source gets as far as the batches after it, or the first flow of such a run if that is earlier.

**Cost.** Such a run's first batch may be late if its flows are over the slack older than both.

**Test.** `TestRunsThatEachLackTheirStartHoldProgressOnlyForTheirWait` in `internal/ingest/flowlog`.
