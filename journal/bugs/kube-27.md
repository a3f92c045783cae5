# kube-27: a pod kept the calls of a tenant that no snapshot had

**Found by** the [random pods'](../random-pods.md) test, and by a tester's runs on a real API server.

**Showed.** 37 of 541,481 calls, and 15 of 36,982 flows, had the wrong owner. The tester kept the traces of four. Each was in the first second of a pod whose predecessor was deleted by force, shortly before the source began afresh.

**Cause.** Two parts of a lease rest on there being no other tenant: its rounded first second, and the time from its last proven run to its end. The source took a tenant that it had not seen for one that was not there.

**Fix.** It notes *strays*: the times in which a pod may have run at an address that was never reported. Those are the last times of a pod with no reported end, the earlier runs of one that is first seen after a restart, and time that was not watched. Pods of other services give up their unproven parts of such a time. A pod in its node's own range minds only that node's strays.

**Failed attempts.** Ending every vanished pod at the stated progress leaves the first second wrong. The first version took a moved pod's last run for a stray, which brought kube-1 back. It also missed an end that was learned after the stray, in 1 of 550,272 calls.

**Cost.** More calls are unattributed: see [the runs](../random-pods.md). Where pods' addresses are not from their nodes' ranges, one pod that is deleted by force costs every pod of another service its first and last second, for up to `--delay`. In a large cluster of that kind, this may be most of the time, and a job of a second or two then has no name.

**Test.** `TestRandomPodsThatGoUnreportedGetNoWrongOwner`, `TestPodWithNoReportedExitKeepsNoTimeThatAnotherMayHaveHad`, `TestPodThatWentUnseenMayHaveHadANewPodsFirstSecond` and `TestRunAtAKnownAddressIsNoStray` in `agent/internal/kube`.
