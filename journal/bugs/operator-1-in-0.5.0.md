# operator-1: no node started once the file of `--await-flows @FILE` was gone

**Found by** a tester, as operator-1.

**Showed.** After the list was deleted, or with `up` run from another folder, every node exited with "no such file or directory". The manual says that later starts ignore the flag.

**Cause.** `serve` read the list before it knew whether the cluster had started.

**Fix.** A bad list stops a founder with an empty data directory at once. Any other node stops only if it would have to log a cluster's first tick without it, as after a restore.

**Cost.** A restored cluster with a bad list fails a few seconds later, one leader at a time.

**Tests.** `TestAListThatIsGoneStopsOnlyAFounderWithNoData` in `cmd/leasemap`, and `TestAnUnreadListStopsOnlyAClusterThatHasYetToStart` in `test/finality`.
