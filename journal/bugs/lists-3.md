# lists-3: a listing spared a lease that a retired or ended source had sent too

**Found by** a tester, as lists-3.

**Showed.** Two sources had sent one acquire. One was retired, or both listed without it, and the previous tenant was final.

**Cause.** Any copy from a source that was not awaited counted as sound.

**Fix.** A copy counts only while its source stands behind it: not if that was retired, has not listed since it stopped before a restore, or has left the lease out. Each source remembers what its last listing left out in vain, until it sends that again. The last case needs no restore, and was found by reading.

**Cost.** A listing holds two hashes for each acquire.

**Test.** `TestALeaseEndsWhenNobodyStandsBehindIt` and `TestASourceStandsBehindALeaseThatItHasListedOrSentSince` in `internal/leases/control`.
