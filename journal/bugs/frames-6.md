# frames-6: a bridge that does not learn lost all outside calls to its guests

**Found by** a tester, as frames-6.

**Showed.** 20 answered calls gave no edge. The fix of packets-6 caused it.

**Cause.** A call whose callee was not found in the bridge's table was taken for a flooded one, even if it had been answered.

**Fix.** An answered call is never a stray: a switch has learnt where its opener is, and floods no answer.

**Cost.** Calls with no answer, and UDP other than DNS, are still left to the callee's probe or get a notice.

**Test.** `TestAnsweredCallsCountThoughTheBridgeDoesNotLearn` in `agent/internal/probe`.
