# holds-1: one sender that stalled in its bodies stopped finality

**Found by** a tester, as holds-1.

**Showed.** `final_before` stood for 70 s, with a false `ingest_refusing`. It came with the fix of [core-7](core-7.md).

**Cause.** Every 429 for a body was reported as crowding, and a slow body gets one too.

**Fix.** Only a want of room is reported.

**Cost.** None.

**Test.** `TestABodyThatStallsIsNoCrowding` in `internal/serve/httpapi`, which fails without the fix.
