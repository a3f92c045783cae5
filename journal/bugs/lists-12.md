# lists-12: unanswered DNS queries to a port published on 127.0.0.1 count as good

**Found by** a tester, as lists-12.

**Showed.** 0 of 20 were failed.

**Cause.** Answers were copied only after NAT had put them back on loopback, where they matched no query, so such queries were taken for plain datagrams.

**Fix.** An answer to loopback is also copied before that. A query that NAT sends to a port other than 53 is still a plain datagram, since the probe copies nothing that stays on loopback.

**Cost.** One more rule.

**Test.** `TestQueryToLoopbackIsFromTheMachinesMainAddressAndCanFail`.

**Since 0.5.1.** A query from loopback is known by its sender once NAT has changed its port. `TestQueryThatNATSendsToLoopbackCanFail` shows it.
