# core-2: a node port's victims were judged on the newest 500 flows

**Found by** a tester, as core-2.

**Showed.** A victim that then failed on another port vanished, and a caller with no sample was blamed.

**Cause.** The samples of all pairs shared one limit, and were taken to be whole.

**Fix.** The search is for one failed flow of each hop on each of the ports, and one on any other. A pair is dropped only after a whole search; otherwise the answer warns.

**Cost.** The search reads all of the range's raw flows, up to its time limit.

**Test.** `TestTheVictimsAtANodePortAreThoseThatFailedOnIt` in `test/e2e`, which fails without the fix.
