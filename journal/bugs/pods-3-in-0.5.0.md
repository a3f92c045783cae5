# pods-3: a pod that was first seen on a dead node got all the time that was not watched

**Found by** a tester, as pods-3.

**Showed.** While the source was stopped, cart started, its node died, and report came and went at its address. Report's 18 calls were final as cart's.

**Cause.** The rule for dead nodes after a gap applied only to tenancies that were on record.

**Fix.** Time that was not watched is a stray, so [pods-2](pods-2-in-0.5.0.md)'s rule covers it, also after a lost directory and for a node that is marked only later.

**Cost.** That time is unattributed.

**Test.** `TestPodThatIsFirstSeenOnADeadNodeGetsNoUnwatchedTime` in `agent/internal/kube`.
