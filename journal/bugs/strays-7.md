# strays-7: a restore from before a new `--service-prefix` left a gap and a false notice

**Found by** a tester, on a real API server.

**Showed.** Windows that were final before the backup got `lease_too_late`, and a pod that had never changed had no owner for about 16 s.

**Cause.** A listing repeats each lease's first acquire, and gave it the present prefix. That was a new event, which tied with the original.

**Fix.** The book keeps its former identities, and when each ended. A map that knows the source from before such a change is sent that time's acquires under that time's prefix.

**Rejected.** A new acquire at the backup's progress. It would tie with the backup's later events in the same way, and end another source's lease.

**Cost.** If `--network` or `--local` has moved an address, its time from the backup to the change goes to nobody, since a request has one scope. So do the routes of that time under a former prefix.

**Test.** `TestListingSaysTheTimeBeforeNewSettingsAsItWasSaid` in `agent/internal/ledger`.

**Since 0.5.0** the book keeps no former identities, so the time from the backup to the change [goes to nobody](../agent-claims.md#limits) again. The README lists that among the known issues.
