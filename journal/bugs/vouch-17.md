# vouch-17: a workload that two sources left out stayed the owner

**Found by** a tester, as vouch-17, in checking the fix of backup-2.

**Showed.** After a restore, a workload that two sources leased at different times stays the owner though both leave it out (wrong answer).

**Cause,** from the tester's reading. `releaseStale` spares the later lease for the earlier one's sake, and nothing looks at it again. 0.4.0 has it too.

**Fix.** A lease that is spared for another's sake joins its source's `LeftOut`. Whenever the wait for a source ends, the leases that
others had left out at its addresses are judged again (`Table.EndLeftOut`). A lease is also spared only for as long as its workload has a
sound one: before, one instant of that spared it for good.

**Cost.** A second pass over the source's addresses, if any source has left something out. Such a lease ends at the progress of the
source that lists last, which may be before its own source's.

**Test.** `TestAWorkloadThatEverySourceLeavesOutEnds` in `internal/leases/control`.
