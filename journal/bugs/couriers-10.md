# couriers-10: with `--sweep 1s`, a stream's count was short

**Found by** a tester, as couriers-10.

**Showed.** A stream of over 39 s had 33 to 38 flows, with no notice.

**Cause.** A sample was dropped while the one before it still had its second to wait, and the kernel may open a gate a tick early.

**Fix.** A sample that comes nine tenths of a sweep after the last concludes that one.

**Test.** `TestStreamCountsInEachOfTheShortestSweeps` in `agent/internal/probe`.
