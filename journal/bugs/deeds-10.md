# deeds-10: a takeover forgot that a service had no pods

**Found by** a tester, as deeds-10.

**Showed.** Its answers lost `no_ready_workloads`, and the rejected calls.

**Cause.** As in [deeds-14](deeds-14.md).

**Fix.** That one's, with the same remainder.

**Test.** That one's. `test/known/deeds/standby-forgets-unready.py` now starts the standby after the pods have gone.
