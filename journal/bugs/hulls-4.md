# hulls-4: a gzipped body just over 4 MiB took 32 MiB of room

**Found by** a tester of the fix of [tides-13](tides-13.md), as hulls-4. That fix caused it.

**Showed.** On nodes with 1 GiB, two stalled uploads kept such a probe out for good. A full-size node took four at once, in place of seven.

**Cause.** The buffer grew eightfold from its new stop at 4 MiB.

**Fix.** From there a body of unknown length doubles its buffer.

**Cost.** Up to two more copies of the largest.

**Test.** `TestALargeBodyOfUnknownLengthHoldsAtMostTwiceItsSize` in `internal/serve/httpapi`.
