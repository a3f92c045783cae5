# laps-7: under overload, a lone question was nearly always refused

**Found by** a tester of [the change for k-79](k-79.md), as laps-7. That change caused it.

**Showed.** Lone readers got 3 answers in 682 tries, against 56 in 503 before.

**Cause.** A full queue refuses its oldest lone question, so only shared ones reached its head.

**Fix.** Every other turn takes no account of askers. If the queue has overflowed since its oldest question came, that turn goes to the newest, which an overflow never refuses. The other turns are still the crowd's.

**Cost.** In a queue that overflows, half of the turns are out of order.

**Test.** `TestManySmallCrowdsLeaveLoneReadersTheirShare` in `internal/serve/httpapi`. Beside 60 small crowds, ten lone readers had none of 2,028 turns, and now have about 100.
