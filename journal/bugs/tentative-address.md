# tentative-address: a test of the probe could not listen on its own IPv6 address

**Found by** `TestCallsToADeadNeighbourOnABridgeAreWitnessed`, once, on a busy machine: "bind: cannot assign requested address".

**Cause.** The tests' machines turn `accept_dad` off. Linux still marks a new address as tentative, until one of its workers has run. Of 500 addresses that were added and listed at once, 90 listings showed one so.

**Fix.** The rig adds IPv6 addresses with `nodad`. None of 500 was then tentative. The product is unchanged.

**Test.** None of its own, since the race can't be forced. The count above is from `ip -batch` in an empty network namespace.
