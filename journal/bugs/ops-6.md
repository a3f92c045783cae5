# ops-6: a slow lease source never woke a dormant cluster

**Found by** a tester, as ops-6.

**Showed.** A source that sent `now` once a minute was back for 6 minutes, and nothing settled. By reading, a doubtful `last` was never believed, and a source that had to list or a periodic job kept the cluster writing.

**Cause.** Each accepted request bought 30 s of ticks, whether it needed none or more.

**Fix.** Requests buy nothing. The leader ticks while what the sources have already sent would move settling, given time. Heartbeats of a source that must list are answered from the view. A request to relist is no longer taken for a repeat, which was refused for ever.

**Cost.** The events of jobs and imports get 429 past 16 MiB, and may be too late once settling goes on. Heartbeats of ended and retired sources are still logged, since one may bring its source back: each takes a block of the reserve.

**Test.** `TestASourceThatReportsSeldomWakesADormantCluster`, `TestADoubtfulLastEndsItsSourceInADormantCluster`, `TestJobsDoNotUseUpTheReserve` and `TestOtherSourcesDoNotKeepADormantClusterAwake` in `internal/leases/control`.
