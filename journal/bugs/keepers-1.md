# keepers-1: a burst of load during a partition ended the wait for the probes beyond it

**Found by** a tester, as keepers-1.

**Showed.** Two probes could reach only a node that was cut off. Others overloaded the rest for 10 s, and 314 of each one's 358 batches were late.

**Cause.** The fix of groups-4 compared the time at which a source last advanced with when the node went. A stream that waits for credit shifts that time forward for every source in its slot.

**Fix.** That fix is undone, since groups-4 only delays finality.

**Cost.** [groups-4](groups-4.md) is open again.

**Test.** `TestAWaitForCreditDoesNotEndTheWaitForAProbeBeyondAPartition` in `internal/ingest/flowlog`.
