# packets-2: after an address failed over, new calls to it showed a minute late

**Found by** a tester, as packets-2.

**Showed.** The first flow showed after 61 s, in place of 13 s.

**Cause.** The dead machine still counted as an owner of the address, and a call waited for every owner.

**Fix.** If no machine has lately forwarded the socket, and the owners that speak have passed the call, it is reported as dialled. It stays unchecked, so its window gets a notice if the quiet machine returns and says that it forwarded it. Dropping the quiet owner in the cluster was rejected, since it may share an anycast address and only be paused.

**Cost.** Such a call to a paused anycast machine gets a notice where it could have waited. A call with no mark at a socket that is forwarded still waits for the quiet owner.

**Test.** `TestCallToAnAddressThatFailedOverDoesNotWaitForTheQuietMachine` and `TestCallWaitsForAQuietMachineThatWasForwardingItsSocket` in `agent/internal/probe`.
