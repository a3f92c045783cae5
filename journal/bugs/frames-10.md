# frames-10: In a conntrack zone, the probe fails a UDP stream once its Service's backend has changed

- **Found by:** a tester (frames-10).
- **Cause, by the tester's reading:** The gates are out of step, `crossed` finds no entry, and `hasLostItsEntry` is true only once.
- **Fix:** When an exchange is again copied only after NAT, the probe looks for its entry. If there is none, samples of that socket that have no entry either and were not seen passing are lost, with a notice, until nothing has crossed for a sweep.
- **Not fixed:** By reading, a zoned stream that was failing and gets a backend in the middle of a sweep has one more failed flow.
- **Cost:** Such a stream has no flows, and has `flows_lost`, for as long as its gates are out of step. One more lookup for each sweep of any stream that is out of step.
- **Test:** `TestStreamInAnotherZoneFailsOnlyOnceNothingCrosses` in `agent/internal/probe`.
