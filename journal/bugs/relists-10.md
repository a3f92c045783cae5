# relists-10: a range that was sent again after the listing owned the lost time

**Found by** a tester, as relists-10.

**Showed.** A range that was newer than the backup was sent again once the scheduler had listed. It got the calls of a job that the restore had lost.

**Cause.** A listing put in doubt only the ranges that the table had at that moment.

**Fix.** The state keeps the lost time until that is fixed, and each range that comes meanwhile gets the same doubt and the same notice.

**Cost.** A pass over each request's new records, while that time is open.

**Test.** `TestARangeThatComesAfterTheListingOwnsNoLostTime` in `internal/leases/control`.
