# tapes-4: after a restore, what stood behind a left-out lease got its calls

**Found by** a tester, as tapes-4 and tapes-8.

**Showed.** A claim that yields `meanwhile` got them. So did a range, if the listing promised a replay.

**Cause.** The lease was released at the progress, and only ranges were put in doubt, and those only with no replay.

**Fix.** The address has no owner from that release until the listing.

**Cost.** A replay after the listing still can't bring that lease back. It must be in the listing.

**Test.** `TestNothingBehindALeftOutLeaseGetsTheTimeThatARestoreHasLost` in `internal/leases/control`.
