# ops-6: a slow lease source never woke a dormant cluster

**Found by** a tester, as ops-6.

**Showed.** A source that sent `now` once a minute was back for 6 minutes, and nothing settled. By reading, a doubtful `last` was never believed, and a source that had to list or a periodic job kept the cluster writing.

**Cause.** Each accepted request bought 30 s of ticks, whether it needed none or more.

**Fix.** Requests buy nothing. The leader ticks while what the sources have already sent would move settling, given time. Heartbeats of a source that must list are answered from the view. A request to relist is no longer taken for a repeat, which was refused for ever.

**Cost.** Requests of new, ended and retired sources are still logged, since settling does not wait for them and they would be too late afterwards. A large import of leases can so use up the reserve.

**Test.** `TestASourceThatReportsSeldomWakesADormantCluster`, `TestADoubtfulLastEndsItsSourceInADormantCluster` and `TestOtherSourcesDoNotKeepADormantClusterAwake` in `internal/leases/control`.
