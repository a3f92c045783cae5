# heirs-5: a range gets a restarted program's unsent time in three cases

**Found by** a tester, as heirs-5.

**Showed.** The program had called `Close`, or the range came after the listing, or a narrower range held for part of the stop.

**Cause.** The doubt of [listings-1](bug-listings-1.md) follows only a run that did not end, is made once, and stops at a range that holds at any time in it.

**Open.** No fix was tried.

**Test.** The story `closed` of `test/known/gaps/remainders.py`.
