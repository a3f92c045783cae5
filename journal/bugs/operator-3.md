# operator-3: settling did not wait for a refused agent of 0.4.1

**Found by** a tester, as operator-3.

**Showed.** Between the upgrade of the nodes and that of the agent, a borrowed address was released. Its line's calls became final under a range's name.

**Cause.** Only the requests with `ask_vacant` were refused, and the others stated progress.

**Fix.** The first such request has all others of its run and instance refused. Another run or instance, or an epoch, is taken.

**Tried.** Going by the run alone. That agent names only its instance.

**Cost.** The progress of the few seconds before that request still counts. A sender that names neither is not held.

**Test.** `TestAnOutdatedSenderStatesNoMoreProgress` in `internal/leases/control`.
