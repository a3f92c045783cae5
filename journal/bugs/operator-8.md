# operator-8: a renewal that 0.4.1 imported with no end never got one

**Found by** a tester, as operator-8.

**Showed.** The row was imported again with its end, after the upgrade. Its workload kept the address for good.

**Cause.** Release 0.4.1 stored a renewal that began at its workload's release one nanosecond late. The end went to the acquire at the row's own time.

**Fix.** The node that takes an import's term gives it to such an acquire, if memory has one with no end. No rule of the log changes.

**Cost.** If 0.5.0 has imported that end already, the file must be imported again, and the end counts from the settled time.

**Test.** `TestARenewalThatAnEarlierReleaseShiftedGetsItsEnd` in `internal/leases/lease`.
