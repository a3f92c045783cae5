# lamps-8: a gone backend's page moved to its proxy after 15 minutes

**Found by** a tester, as lamps-8.

**Showed.** Another region had a service of that name, which the proxy never called.

**Cause.** The first fix of [borders-7](borders-7.md) went by the namesakes once a service had had no workload for 15 minutes.

**Fix.** Only a name that was never leased in a region goes by its namesakes.

**Test.** `TestAPageStaysWhateverAnotherRegionSeesOfANamesakeOrAnotherPort` in `test/e2e`.
