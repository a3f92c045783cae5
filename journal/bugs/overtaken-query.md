# overtaken-query: a DNS query was lost if the answer to an earlier one with its id overtook it

**Found by** a run of the probe's tests.

**Showed.** `TestQueryWithNoAnswerFails` failed once on a busy machine: `a busy socket gave map[10.0.0.7 -> 10.0.0.8:53:2825] and 1 lost`. Its socket sends one id each millisecond.

**Cause.** By reading, since that run left no packets: an answer that came between a query's arrival and its passing concluded it, with no known callee.

**Fix.** Such a query waits for its own answer. If none comes it is lost, as before, and not failed.

**Cost.** That loss is reported 3 s later.

**Test.** `TestAnswerThatComesBeforeItsQueryHasPassedIsAnEarlierOnes` in `agent/internal/probe`.
