# deputies-4: a takeover moved pages from backends to their proxies

**Found by** a tester, as deputies-4.

**Showed.** 4 and 5 of 8 services that had just lost their pods had no warning, and in one run 4 of 10 pages went to the proxy. Before the standby watched, all did.

**Cause,** by reading. Each copy dates the loss by its own round. If the standby's date is the earlier, it is hidden as in [deputies-1](deputies-1.md).

**Open,** with no attempt yet. That one's fix would do. `go run ./test/known deputies-4` shows it.
