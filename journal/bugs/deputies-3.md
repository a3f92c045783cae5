# deputies-3: a waiting copy dropped its state after a restore

**Found by** a tester, as deputies-3.

**Showed.** Final edges went to `db-0` and `shop.svc`, and not `db` and `shop`. That was one run, with no control. It also showed twice after the first copy had been cut off for 4 minutes.

**Cause,** by reading. `takeOver` refuses a state that does not reach back to the map's progress.

**Open,** with no attempt yet. The state could be kept, with the time between as unwatched. Undoing the watching standby would lose those names at every takeover. `go run ./test/known deputies-3` shows it.
