# relists-8: A lease that a job's `List` leaves out stays in settled windows with no notice

**Found by** a tester, as relists-8. It is open, and the account is the tester's. A fix that it suggests has not been tried.

- **Kind:** wrong answer. 0.5.0 has it too. It is tenants-10 for events, which 92df82b2 mended only for claims. Plain use: `List`, `Close`, and again later.
- **Promise:** B2, A2; sending.md ("the leases that it leaves out end where the source had got").
- **Steps:** A job lists `cart` at 100 and closes. Windows settle past 400. Its next `List` leaves `cart` out. **Got:** `cart` is the final caller at 350, with no warning. With claims (the control) that window has `lease_too_late`. 2 of 2.
- **Cause:** `EndStale` (lease/stale.go) ends it at `max(end, fixedBefore)`, and `endUnlisted` notes nothing. **Fix to try:** return an `Outcome`, as `EndUnlisted` does.
- **Script:** `job-leaves-out-event.py`

**Test.** Its script in `test/known`, which is expected to fail.
