# couriers-8: a quiet log's program made its time count as watched

**Found by** a tester, as couriers-8.

**Showed.** With no probe at all, `unused` exited with 0 until the program's first line.

**Cause.** The Go client's heartbeats never had the flag for requests, and a source with no record is taken for a probe.

**Fix.** They have it once the program has called `AddRequests`, even with no lines, and until it calls `Add`. A program that has called neither is still a quiet probe, so the manual says to call it first.

**Test.** `TestAProgramThatHasOnlyAddedRequestsSaysThatItFollowsALog` in `client`.
