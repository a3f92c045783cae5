# chimes-1: machines' checks hid a quiet caller's failures

**Found by** a tester, as chimes-1. Release 0.6.0 misses the page too.

**Showed.** Half of the only real caller's calls failed, beside a busy expected caller and 60 checks a second. Of 20 such services, 6 to 11 did not page.

**Cause.** The checks counted towards the 2,000 calls of an outage's stretch, and not towards its share. So the stretch had three windows, whose few failures were put down to chance.

**Fix.** They count towards neither, once the stretch has lost its first cell. That has the checks from before the outage was found, which nobody counted, and keeping it delayed other pages by minutes.

**Test.** `TestChecksDoNotShortenTheStretchOfAQuietCaller` and `TestChecksFromBeforeAnOutageWasFoundDoNotDelayItsPage` in `internal/outage`.
