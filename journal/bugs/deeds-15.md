# deeds-15: the old pod's last second went to the new pod's version

**Found by** a tester, as deeds-15.

**Showed.** `explain --by version` gave v2 the failures of v1, in the second in which v2 took its address.

**Cause.** Of two tenancies of one service, the newer had such a second with all its labels.

**Fix.** By the rule of [deeds-8](deeds-8.md), that second is claimed for the workload `either`, with the labels that both have. The service keeps it.

**Test.** `TestASecondThatTwoWorkloadsOfAServiceShareIsOnlyTheServices` in `agent/internal/ledger`.
