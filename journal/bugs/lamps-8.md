# lamps-8: a gone backend's page moved to its proxy after 15 minutes

**Found by** a tester, as lamps-8.

**Showed.** Another region had a service of that name, which the proxy never called.

**Cause.** The first fix of [borders-7](borders-7.md) went by the namesakes once a service had had no workload for 15 minutes.

**Fix.** Only a name that was never leased in a region goes by its namesakes. That also ends lamps-11, in which a sound proxy took the page of an unready far backend that had once run in the proxy's region.

**Test.** `TestAPageStaysWhateverAnotherRegionSeesOfANamesakeOrAnotherPort` in `test/e2e`.
