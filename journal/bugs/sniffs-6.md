# sniffs-6: a router that saw one direction failed every answered DNS query (partly fixed)

**Found by** a tester, as sniffs-6.

**Showed.** 200 answered queries were all failed, with no warning.

**Cause.** A router took silence for failure, though answers need not pass it.

**Fix.** A query that a router passes on unchanged, and that has no answer, gives `probe_blind` unless one has come back from that server, or between the same two links.
It is only a witness if a handshake has shown that answers pass the router by. The router forgets no way with time.

**Failed attempt.** Every such query was a witness. A router that restarted as its resolver died then [never paged](ferries-3.md).

**Left.** With no handshake, as in the tester's scene, the queries are still failed, with the notice. They look the same as those to a dead server, and a needless page is the lesser harm.
There is no notice if answers between two links pass it from some servers and not from others, or cease to.

**Test.** `TestRouterDoubtsAFailedQueryUnlessAnswersComeBackThatWay` in `agent/internal/probe`.
