# strain-1: one question in a wide outage ran a node out of memory

**Found by** a tester, as strain-1, strain-3 and strain-4.

**Showed.** With 1,000 unready node ports and one rejected call at each of 5,000 machines, a question about all edges killed a node of 1 GiB (strain-1). One failed call among twelve proxies that call each other gave 503, and the node worked on afterwards (strain-3). One rejected call at a front with 10,000 ports and no role gave 503 (strain-4).

**Cause.** A turn bounded only what was read from the shards. The candidates of a rejected call were copied for each row with no charge, nothing between two reads looked at the turn, the search followed every simple path, and several steps were quadratic in the candidates.

**Fix.** Each copy of candidates is charged to the turn, and the loops that judge them stop once it is over. The search enters doors again at most 256 times, and past that its row is uncertain; that bound is from the work that was set aside, which counted first entries too. Lists of candidates are joined by a map, and compared by binary search.

**Cost.** A question whose rows times candidates do not fit in memory gets 429, where release 0.4.1 answered strain-1's. Leases with the role `front` keep the port, and so have one candidate.

**Test.** In `internal/query`: `TestTheCandidatesOfRejectedCallsCountTowardsAQuestionsMemory`, `TestAQuestionStopsJudgingWhenItsAskerLeaves`, `TestARejectedCallCostsNoMoreThanItsFrontHasPorts` and `TestProxiesThatAllCallEachOtherStillLeadToTheirBackend`. Each fails without the fix.
