# tally-16: a final outage became a root when its cause got milder

**Found by** a tester, as tally-16.

**Showed.** db failed 60% of its calls, and then 3%. cart's final outage lost its cause.

**Cause.** A cause was weighed by all its calls so far. The script had come to pass only because its mild part is short.

**Fix.** An outage records the last window in which it had the share that pages.

**Cost.** By reading, a mild outage that gets worse can still become the cause of one that is final.

**Test.** `TestACauseThatGetsMilderGoesOnExplainingAnOutageThatHasEnded` in `internal/outage`.
