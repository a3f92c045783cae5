# wardens-15: `serve --replacing` acted before finalizing

**Found by** a tester, as wardens-15.

**Showed.** A backup of 0.6.0 was restored with `--replacing`, and one node went back to 0.6.0. A new lease source then had `must_list` on two nodes and not on the third, and that stayed.

**Cause.** A first tick took the announced sources only from cluster version 9 on, but `Replacing` at any version. Release 0.6.0 passes over both.

**Fix.** At version 8 it takes neither, and control's leader logs a warning if the flag was given. Refusing the flag would stop the runbook's recovery at its start.
Keeping it for the day of finalizing would not do, since a replica that has been at 0.6.0 lacks it.

**Cost.** A restore of a backup of version 8 has backup-5, as it has in 0.6.0.

**Test.** `TestNobodyIsTakenOverBeforeFinalizing` in `internal/leases/control`. The tests' `found` now names the cluster's version in its first tick, as the leader does. It had named none, which means 8.
