# laps-7: under overload, a lone question is nearly always refused

**Found by** a tester of [the change for k-79](bug-k-79.md), as laps-7. It is open, and is a cost of that change.

**Showed.** Lone readers got 3 answers in 682 tries, against 56 in 503 before.

**Cause.** A full queue refuses its oldest lone question.

**Why the change stays.** The crowd's own question is answered 85% to 98% of the time, against 9% to 25%.

**Test.** None but the script of k-79.
