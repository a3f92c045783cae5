# chimes-1: machines' checks hid a quiet caller's failures

**Found by** a tester, as chimes-1. Release 0.6.0 misses the page too.

**Showed.** Half of the only real caller's calls failed, beside a busy expected caller and 60 checks a second. Of 20 such services, 6 to 11 did not page.

**Cause.** The checks counted towards the 2,000 calls of an outage's stretch, and not towards its share. So the stretch had three windows, whose few failures were put down to chance.

**Fix.** They count towards neither. All 20 paged, in two runs.

**Test.** `TestChecksDoNotShortenTheStretchOfAQuietCaller` in `internal/outage`.
