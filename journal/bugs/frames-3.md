# frames-3: a new bridged guest's first answered calls were dropped

**Found by** a tester, as frames-3.

**Showed.** 24 of 44 were final with 1,000 routes, and 4 with 50,000. The fix of packets-6 caused it.

**Cause.** A call whose callee was not found in the bridge's table was taken for a flooded one, even if it had been answered.

**Fix.** An answered call is never a stray: a switch has learnt where its opener is, and floods no answer.

**Cost.** Calls with no answer, and UDP other than DNS, are still left to the callee's probe or get a notice.

**Test.** `TestAnsweredCallsCountThoughTheBridgeDoesNotLearn` in `agent/internal/probe`.
