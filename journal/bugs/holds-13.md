# holds-13: a delayed batch revived an import that was given up

**Found by** a tester, as holds-13.

**Showed.** Its source held finality until it was retired again. It came with the fix of [clients-2](clients-2.md).

**Cause.** Any request of an import's run made its source awaited without limit.

**Fix.** Retiring ends that, and only a new attempt's hold begins it again.

**Cost.** Such a batch holds finality for `silence`, as in 0.4.0.

**Test.** `TestADelayedBatchDoesNotBringBackTheHoldOfAnImportThatWasGivenUp` in `internal/ingest/flowlog`, which fails without the fix.
