# pods-3: taking an address back tied with its next tenant

**Found by** a tester, as pods-3.

**Showed.** East listed an address of west's as an outside endpoint. West's pod there was replaced, and the new one, reported late, had no owner for as long as it lived.

**Cause.** East acquired the address as the old pod left. The new pod's acquire was not later, so it ended nothing.

**Fix.** The answer to `ask_vacant` also names the addresses that are `contested`. A source releases one that it had taken back, from the start of the contest. Moving either event by a nanosecond was rejected: a pod may start in its predecessor's last second.

**Cost.** One more field in the answer.

**Test.** `TestAddressThatWasTakenBackGivesWayToATenantThatHadBegun`, and the lease table's `TestAddressIsContestedWhileTwoSourcesClaimIt`. Each fails without the fix.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
