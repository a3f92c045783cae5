# probe-9: with one node paused, calls that waited took a minute

**Found by** a tester, as probe-9.

**Showed.** Calls to new ports showed after 53 to 60 s.

**Cause.** The paused node took the whole query's time, and that one failure counted as an outage, with 30 s of waiting after it.

**Fix.** Each node but the last has a second, and only two failures in a row are an outage. The script's worst wait is 3 s.

**Cost.** A node that takes over a second has its query repeated at another.

**Test.** `TestForwardsTurnsFromANodeThatHangs` in `client`, and `TestOneFailedQueryDoesNotHoldCallsForLong` in `agent/internal/probe`.
