# deputies-1: a takeover dropped a service's `no_ready_workloads`

**Found by** a tester, as deputies-1.

**Showed.** The standby was stopped for 7 s, in which the service turned ready, the first copy said so and died, and the service turned unready.

**Cause,** by reading. `takeOver` dates the status at the map's progress, before the first copy's last word. Withdrawing that word hides the standby's too.

**Open,** with no attempt yet. A listed word could be dated after the one that it withdraws. `go run ./test/known deputies-1` shows it.
