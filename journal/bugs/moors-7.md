# moors-7: a program's restart drew a false edge through a proxy

**Found by** a tester, as moors-7.

**Showed.** A proxy with no route called a database that a range named, and DNS. For a scheduler's restart, all its callers were confirmed callers of DNS. It was in no release.

**Cause.** A proxy is followed to the one service that its hops go to, and `(unattributed)` does not count. The second attempt at [listings-1](listings-1.md) left every range and line to nobody for a restart.

**Fix.** A restart takes only those around its source's subnets.

**Left open.** The false edge comes whenever such a backend has no owner, as in one of those ranges or after a restore.

**Tried.** Counting `(unattributed)` as a second service made the script pass. But a healthy proxy that asked an unleased DNS server every 5 s then gave its backend no edge at all, and a warning, and `TestFollow` failed. It was not kept. Nor can the hops tell the two apart: each proxy has one to a service and one to nobody, and a hop into a plain service has no port. Counting it only in a restart's windows was not tried. History does not keep such hops as evidence, and a recomputation would not know those windows.

**Cost.** A part of listings-1 is open again.

**Test.** `TestARestartTakesOnlyWhatItsSourceCanHaveHidden` and `TestARestartTakesOnlyItsSourcesRegionFromAWideRange` in `internal/leases/control`. `test/known/gaps/owners.py hidden-backend` is expected to fail.
