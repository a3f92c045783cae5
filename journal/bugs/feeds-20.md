# feeds-20: blanks took an address from another cluster's pod

**Found by** a tester, as feeds-20.

**Showed.** While one cluster's source was stopped, its pod went and another cluster's pod got the address. That pod's calls were unattributed, with a false `conflicting_leases`.

**Cause.** The blanks spanned the stop and were until released, so they were rivals of each tenant in it.

**Fix.** Blanks are plain acquires, which a later acquire of any source ends.

**Cost.** Where two clusters overlap and have no networks, a pod that starts in the other's unsure time gets that time.

**Test.** `TestPodOnADeadMachineEndsNoLeaseOfItsSuccessor` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
