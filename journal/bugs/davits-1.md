# davits-1: a dead backend's only caller was just possible in its radius

**Found by** a tester of the fix for [k-13](k-13.md), which caused it. It was in no release.

**Showed.** A proxy with one backend refused its caller, and its health port was the busier one.

**Cause.** The fix also took edges that were uncertain for being at a lesser port. Such a proxy's relays had not been read, which passed for their not failing.

**Fix.** It applies only to a proxy with several backends, whose relays have been read.

**Cost.** A scraper that is only refused at a proxy with no route is confirmed in its backend's radius, as in 0.5.0 ([oncall-9](oncall-9.md)).

**Test.** `TestAProxysBusyOwnPortNeitherPagesForItsBackendNorHidesAVictim` in `test/e2e`, which fails without the fix.
