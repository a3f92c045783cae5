# wardens-12: recompute failed a sound cluster over requests from before finalizing

**Found by** a tester, as wardens-12.

**Showed.** A gateway's errors for a backend whose address then changed hands were counted at version 8. `recompute --to` read the log by this release's rules.

**Cause.** What a log's line means has changed, and nothing recorded from when.

**Fix.** Before [`upgraded_at`](wardens-13.md), a window that differs only in what logs show is counted apart, and the command says how many do. Reading the log a second time as version 8 was not built: the parsers have changed too, and a reader may be upgraded at any time.

**Test.** `TestAnUpgradeExcusesEarlierRequestsAndNoFlow` in `internal/tools/recompute`.
