# tides-6: a dead run's delayed request undid its successor's listing

**Found by** a tester, as tides-6.

**Showed.** A paused node stored an acquire after the next run had listed without it. That tenant kept the address, with no notice.

**Cause.** New events from before a listing were [unconfirmed](audit-1.md) only after a restore.

**Fix.** So are those of another run's request whose clock is from before the fresh run came. If it comes during the listing, they are unconfirmed after that.

**Cost.** One more listing in that case. A copy of the request that arrives in the very moment of that second listing still passes for part of it.

**Test.** `TestADeadRunsDelayedEventsCountOnlyOnceTheyAreListed` in `internal/leases/control`.
