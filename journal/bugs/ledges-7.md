# ledges-7: a dead canary's errors went to a sound service if a range covered its address

**Found by** a tester, as ledges-7.

**Showed.** With a leased range and no reserved scope, [couriers-13](couriers-13.md) stays: once the canary's lease ends, the other service of its upstream is the root. 0.6.0 blames the range.

**Cause.** The join takes the range for a second owner.

**Fix.** Where it finds a second owner, the join reads the address's own leases. If those have only the one that last answered, the rest was a range's time, which is no change of hands. That read is cached for a pass.

**Test.** `TestADeadBackendKeepsItsErrorsWhenItsAddressFallsToARange`, and the generated tests of requests.
