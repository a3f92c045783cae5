# brinks-1: an outage with many victims took all memory within 20 minutes

**Found by** testers, as brinks-1 and klaxons-20.

**Showed.** 9,000 services dialled five dead ones for 22 minutes. Nodes took 3.1 GiB and gave up judging 24 times, and another outage never paged. They now take 1 GiB at most, it pages in 18 s, and all 90 scrapes are fresh.

**Cause.** Each victim kept 120 cells, which each window copied, in each of up to 64 states.

**Fix.** [Victims share a budget of cells](../bounds-of-the-judge.md#victims), which are packed.

**Cost.** With over 1,000 victims, a slow rise may be dated late.

**Test.** `TestAnOutageCostsNoMoreAsItAgesAndCountsEveryCall` in `internal/outage`, and `TestAPlainOutagePagesBesideAHostileServiceAndTheBookStaysSmall` in `observe`.
