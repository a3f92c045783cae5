# sniffs-6: a router that saw one direction failed every answered DNS query

**Found by** a tester, as sniffs-6.

**Showed.** 200 answered queries were all failed, with no warning.

**Cause.** A router took silence for failure, though answers need not pass it.

**Fix.** A router that passes a query on unchanged fails it for want of an answer only if it has seen one come back from that server, or between the same two links. Otherwise the query is a witness, with `probe_blind`. It forgets no way with time, or a dead server's page would end.

**Left.** If answers between two links pass it from some servers and not from others, or cease to, queries are still failed: that looks like a dead server, and a needless page is the lesser harm.

**Test.** `TestRouterFailsAQueryOnlyIfAnswersComeBackThatWay` in `agent/internal/probe`.
