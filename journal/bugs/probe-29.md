# probe-29: a call counted twice, and its final window had no notice

**Found by** `TestProbedMachineOutsideTheRangesIsNamed`, in 1 of 12 staggered runs.

**Showed.** The window of the call was final with no notice at all, and the callee's probe had logged no doubt. The call was 1.1 s before the window's end.

**Cause.** By a reading of that log and the code, two probes raced. The callee's asked about the caller as soon as it had reported the call, and the caller's stated its range at the same moment. `judgeReported` judged an address once, so if the question came first, nobody looked again. The window's end plays no part in this. probe-14's second script forces the same order.

**Fix.** A reported caller stays in the audit, and holds progress, until an answer is from `stateWithin` after its call, as one that was left does. While the fleet starts or the cluster comes back, that is 30 s.

**Cost.** A probe with callers that have no probe states progress about 4 s later, and none past such a call in its first 30 s.

**Test.** `TestAuditWaitsForAReportedCallersProbeToStateIt`. Without the fix, progress passes the call and the audit finds nothing. The test that found it is unchanged.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). The fix and the tests above describe the code before that.
