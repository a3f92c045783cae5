# audit-4: readiness misread other sources' leases

**Found by** a tester, as audit-4 and audit-5.

**Showed.** A service was unready since before another source's lease of it had ended, and a range that began in that lease listed no failing caller (audit-4). A source that had come back from retirement no longer kept a service ready by its leases (audit-5).

**Cause.** Those leases were tested only at the asked instant, and a retired source's were skipped for good.

**Fix.** Their starts and ends are changes of readiness. A retirement stands only for the leases from before it.

**Cost.** Such a lease is still seen only while it is in memory.

**Test.** `TestAServiceIsUnreadyFromWhenASilentSourcesLeaseEnds` and `TestALeaseFromAfterItsSourcesRetirementKeepsAServiceReady` in `internal/leases/lease`.
