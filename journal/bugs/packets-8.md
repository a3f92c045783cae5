# packets-8: one unused tap on a bridge lost outsiders' UDP calls to its guests

**Found by** a tester, as packets-8.

**Showed.** 10 answered queries were missing, with a notice.

**Cause.** A tap with no `vnet_hdr` was taken to lead to other machines, so the bridge had no range of guests.

**Fix.** A tap with no carrier is left out when a bridge is judged. The tap itself stays foreign.

**Cost.** None measured.

**Test.** `TestUnusedTapLeavesABridgeToItsGuests` in `agent/internal/probe`.
