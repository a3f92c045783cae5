# A middlebox that gave up on one port paged nobody

**Found by** a reading, as what [pagers-7](pagers-7.md) left open.

**Showed.** A gateway stopped calling one port of a front or of the next gateway, and went on with another. That port's callers looked healthy. If it gave up on all of a front's ports, each caller was stranded for every backend.

**Cause.** A leg was a pair of services, and any port's flows kept it going.

**Fix.** A second search names each such leg, its relays and its edges by where the port leads. It then applies the same rules.

**Found on the way.** A source that ended up to 5 minutes after a silent middlebox's last retry excused it, and so ended a page (the remainder of [oncall-1](oncall-1.md)). It now does so only if it stopped before six windows of relays were due, which is a minute for a busy one.

**Cost.** One more reading for an answer with an edge through a second gateway, or to a front whose ports have different backends.

**Test.** `TestGeneratedOutagesOfAPortThatIsGivenUpStrandOnlyItsCallers` in `test/e2e`, and `TestAProbeThatStopsOnceAGatewaysSilenceHasShownExcusesNothing` in `internal/query`. Both fail without the fix.
