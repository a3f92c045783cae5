# hosts-14: calls that ended at a machine had no notice if its probe stopped soon afterwards

**Found by** a tester, as hosts-14.

**Showed.** 10 calls to a published port were final at its machine, with no notice.

**Cause.** A stopped probe's ports were not listed as published, so the caller never checked.

**Fix.** They are listed for as long as the cluster has that probe's description.

**Cost.** The first call to each socket with such a port number waits for one query.

**Test.** `TestCallThatDidNotWaitIsCheckedThoughItsMachinesProbeHasStopped`.
