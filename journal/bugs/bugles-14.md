# bugles-14: a log of a gateway's HTTP port vouched for the same caller's dead TCP port

**Found by** a tester, as bugles-14.

**Showed.** All relays to shop's TCP port failed for 15 minutes, and nothing paged.

**Cause.** A line has no port, so a caller that the log showed at all counted as served at every port.

**Fix.** Among several ports, a log spares none that has lately had a failed attempt for each new call, and no good one. A dead copy there pages needlessly if it is tried that often while all other copies are pooled.

**Test.** `TestALogSparesNoPortWhoseEveryCallGetsAFailedAttempt` in `internal/outage`.
