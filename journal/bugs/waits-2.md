# waits-2: many ends of one term stopped the control log

**Found by** a tester, as waits-2.

**Showed.** One request extended a sighted lease 12,000 times, and no node took leases meanwhile.

**Cause.** A crowd of copies was summed up by their labels, but not by their ends, so each new end read all the others. Repeating such a request after it was archived did the same in the node that took it.

**Fix.** A crowd keeps only the first and last ends and the first verdict of each source, and finds a repeat by its end. That gives the same verdicts, so old entries replay as they did.

**Cost.** None.

**Test.** `TestATermCostsNoMoreForTheEndsThatItHasHad` in `internal/leases/lease`.
