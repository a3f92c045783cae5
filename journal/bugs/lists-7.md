# lists-7: a listing dropped an unchanged route

**Found by** a tester, as lists-7.

**Showed.** After a restore, calls ended at the gateway from the backup until another route's last change.

**Cause.** That of [pods-2](pods-2.md).

**Fix.** The same.

**Cost.** None.

**Test.** `TestListingRepeatsEachRoutesOwnEvent`. Each fails without the fix.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
