# relists-2: `List` with a zero time after a restore gave a lost tenant's flows to a range

**Found by** a tester, as relists-2.

**Showed.** A range was the confirmed and final caller in time that the restore had lost.

**Cause.** For a zero time the Go client states 1 ns, so that no progress is inferred. The cluster took that, like any old progress, for a promise to send the lost time again.

**Fix.** That least statement promises nothing.

**Cost.** A sender that will replay the lost time must state a real progress.

**Test.** `TestAListingThatVouchesForNothingLeavesARangeNoLostTime` in `internal/leases/control`.
