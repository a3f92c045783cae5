# taps-7: fleets-4 remains with over 256 callers, or if the probe is stopped during the wait

**Found by** a tester, as taps-7.

**Showed.** One second of calls from 300 addresses with no probe marked every window that had waited for leases. So did a SIGTERM during the wait.

**Cause.** `judgeLeft` forgot the wait after an answer's first page. A probe that stops names the address before its progress has caught up.

**Fix.** Each page of an answer is judged as its first.

**Not fixed.** The stop (`MODE=term`), which was not tried. It gives a needless `probe_blind`, and no wrong count.

**Test.** `TestCallsOfManyThatWereMissedBeforeAWaitMarkOnlyTheirOwnTime` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
