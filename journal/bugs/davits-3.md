# davits-3: no flags imported overlapping exports with no source ports

**Found by** a tester of [the fix of k-39](k-39.md), as davits-3. That fix caused it.

**Showed.** Two exports of a log of two exporters overlapped. `--skip-covered` was refused, and the advised `--distinct` counted 600 calls as 660.

**Cause.** The two flags excluded each other, and each was needed.

**Fix.** They go together. `--distinct` then speaks only of rows that no port ties, and the refusal says to keep `--skip-covered`.

**Cost.** None.

**Test.** `TestOverlappingExportsOfSeveralObserversWithNoPortsCountOnce` in `internal/tools/importer`, which fails without the fix.
