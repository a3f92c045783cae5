# pods-17: a restart revived the pods of a dead node that had been deleted

**Found by** a tester, as pods-17.

**Showed.** A static line had taken a dead pod's address. After a restart it had none of its 18 calls, and answers warned of `conflicting_leases`.

**Cause.** That a deleted node had been unreachable was only in memory.

**Fix.** A start takes it from the tenancies on record, which have always had it. A deleted node's last version counts too.

**Cost.** None.

**Test.** `TestPodOfADeletedDeadNodeStillYieldsAfterARestart` in `agent/internal/kube`.
