# ferries-3: a router that restarted as a DNS server died never paged for it

**Found by** a tester, as ferries-3.

**Showed.** Its failed queries were witnesses, with only `probe_blind`. It came with the first fix of [sniffs-6](sniffs-6.md), and was never released.

**Cause.** A new run had seen no answer come back, and took that for a sign that none would.

**Fix.** They count as failed, with the notice, unless a handshake has shown that answers go another way.

**Test.** `TestRouterDoubtsAFailedQueryUnlessAnswersComeBackThatWay` in `agent/internal/probe`.
