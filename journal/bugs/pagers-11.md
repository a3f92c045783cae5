# pagers-11: a quiet port's outage between two gateways was never ongoing

**Found by** a tester, as pagers-11.

**Showed.** All 16 calls of five minutes were refused, beside a busy port, and the row said that they were too few to judge.

**Cause.** The row was narrowed to its port, but its last five minutes were those of the whole relay.

**Fix.** Such a row has a subject of its own, and all its evidence is summed by its routes. The generated incidents also showed that it had nobody behind it if its route named a front, and that a caller's own answer lacked the refusals of a proxy behind a front.

**Cost.** One or two more readings for such a row. A range with under four of its failures does not narrow the relay, and has `not_relayed` instead.

**Test.** `TestGeneratedIncidentsAlongChainsAreToldAsTheyHappened` in `test/e2e`, which fails without the fix.
