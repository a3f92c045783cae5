# paths-5: two routers both counted a call, with no notice

**Found by** a tester, as paths-5.

**Showed.** A call between two machines with no probe had two flows, if one router masqueraded it or changed its destination.

**Cause.** Neither router can see what the other does.

**Fix.** A router states a name for the calls that it counts, and one that may be second asks about that name. A match gives a notice. [The design](../probe-checks.md) has what else was tried.

**Cost.** The count is still doubled. No rule was found that picks one router from what each can see. The one that asks could hold its flow until the answer, but then every new caller of any NAT gateway would show after more than 5 s.

**Failed attempt.** A router that changes a call's destination went by the addresses, as the others do. Two routers then counted 10 calls of 10. With the second probe left out, the first counted none, and had only a possible caller.
The first router has the same packets and settings in both, so no rule that it applies alone is right. Agreeing through the cluster could be, at the cost above, and was not built. Nothing was tried for a wrong `--probed`.

**Test.** `TestCallsThatASecondRouterCountsAreNoticed` and `TestCallThatTwoRoutersCountIsNoticed`.
