# relists-10: A range that is sent again after the listing owns the lost time

**Found by** a tester, as relists-10. It is open, and the account is the tester's. A fix that it suggests has not been tried.

- **Kind:** wrong answer, with `restored`. 0.5.0 has it too; 9f24a1e6 misses it. It takes a restore, and a range that was first sent after the backup.
- **Promise:** B9; operating.md ("Ranges own no address from the backup until the live sources have listed").
- **Steps:** As in relists-2, but the range is newer than the backup, and is sent again after the scheduler has listed. **Got:** `office` has `job`'s calls. 2 of 2. Sent before the listing (the control), they are unattributed.
- **Cause:** `DoubtRanges` marks only the ranges that the table has at that moment. **Fix to try:** keep the doubted spans, and apply them to later ranges.
- **Script:** `range-after-listing.py`

**Test.** Its script in `test/known`, which is expected to fail.
