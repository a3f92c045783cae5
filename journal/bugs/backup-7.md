# backup-7: a service stayed unready after a listing

**Found by** a tester, as backup-7.

**Showed.** A service was unready at the backup and recovered. After the restore and the listing, answers still warned of `no_ready_workloads`.

**Cause.** A listing ended leases and routes, but no word on readiness.

**Fix.** A source's last statement about a service ends unless its listing repeats it. The source then counts as never having spoken, so its leases still keep another source from calling the service unready.

**Cost.** A sender that lists no readiness loses its `unready` until the next change. So does an agent for a service that has no workloads left, since it has forgotten that service.

**Test.** `TestListingEndsTheOutagesThatItLeavesOut` in `internal/leases/control`.

**Later.** Each restart opens an epoch, so each lost the outage of a service with no workloads. The agent now keeps such a service for 30 days, up to 20,000 of them, and lists it as unready. This came from the work that was set aside, but for the bound.
The tests are `TestListingSaysAgainThatAServiceWithNoWorkloadsIsUnready` and `TestServicesThatHaveVanishedAreBounded` in `agent/internal/ledger`.
