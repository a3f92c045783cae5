# probe-18: beside a flood of refused calls, hanging ones counted twice

**Found by** a tester, as probe-18.

**Showed.** 10 calls that hung for 40 s, beside 5,000 refused ones a second, were final as 20.

**Cause.** Refused calls pushed the hanging ones out of the memory that tells a resent SYN from a new one.

**Fix.** That memory has only calls with no answer. If those alone overflow it, the probe says `probe_blind`.

**Cost.** Over 25,000 unanswered calls in 70 s may give a notice.

**Test.** `TestHangingCallCountsOnceOrHasANotice`.
