# fleets-2: a probe's clean restart drops the balancer's notice

**Found by** a tester, as fleets-2.

**Showed.** 20 calls through a balancer ended there with no notice, when either probe restarted 8 s later.

**Cause.** Samples are asked about only after 14 s, and are kept in memory.

**Fix.** None, and none was tried. It is a further case of probe-8.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
