# k-8: `final_before` once went back on a survivor

**Found by** a reading of [the journal](../judging-by-a-stale-copy.md), as k-8. One cause had been fixed, but the run had left no logs.

**Showed.** It did not show again. Three real nodes took 5,000 flows a second for 12 minutes, in which one or two were killed or paused 36 times. None of 15,580 statuses went back on its node. Of 15,485 answers 591 did, all of them `partial`, which calls nothing final.

**Fix.** None, and so no cost or new test.
