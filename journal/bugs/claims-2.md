# claims-2: a take-back ties with the next pod, which then has no address while it runs (regression)

**Found by** a tester, as claims-2.

**Showed.** B2, K2. Pod a exits in second s at a line's address; b starts in s+1 and its status is 8 s late. Both the line and b acquire at s+1. Expected `web -> default/cart`; got unattributed with `conflicting_leases`. Control: b starts 3 s later.

**Cause.** A static source ignored contested addresses, so it never gave way.

**Fix.** It gives way if its last acquire was a take-back, but still not if that was the renewal at its start. It asks again in the round after a take-back. If two sources give way to each other, the next to ask has the address.

**Cost.** If the static source is restarted during the pod's stay, there are two claims, as with any renewal.

**Test.** `TestLineThatHasTakenItsAddressBackGivesWay` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
