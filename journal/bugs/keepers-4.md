# keepers-4: the notice for a probe that moves late leaves out the start of a cluster that has been down or has grown (wrong answer, a false all-clear; rare)

**Found by** a tester, as keepers-4.

**Showed.** **Promise:** finality.md: a cluster under 25 hours old marks `flows_lost` "from its own start until that `watching_since`". **Steps:** a new cluster runs for 35 s, and is stopped for 45 s. Later a probe comes over with seq 500. **Got:** the first three or four windows, in which the cluster was up, lack that caller and have no warning. With `HOW=grow PROBES=6` three nodes are added instead, and two of six probes have no notice for the time before that (once). **Runs:** 2 of 2. Control: 0 of 1. **7dcf193 and 0.4.0** mark no window at all, so this is a gap in the fix.

**Cause.** `noteLateMove` (flowlog/watching.go, e387b9a) starts at `state.began()`, which is the clock less this log's uptime. Uptime leaves out outages, and an added log began later.

**Fix.** Control keeps the clock of its first tick, and each count carries it to the log. The notice starts there if that is within `duplicate-memory`. Control's `BeganAt`, which the tester proposed, is 0 in a new cluster.

**Cost.** One more field in a count and in two snapshots. A cluster that an earlier release founded does not know its start, and goes by the log's uptime.

**Test.** `TestTimeBeforeARunMovedHereIsMarked` in `internal/ingest/flowlog`, and `TestAClusterKnowsWhenItWasFoundedOrRestored` in `internal/leases/control`.
