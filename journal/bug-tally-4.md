# tally-4: during a partition, answers left out a new probe's callers with no warning

**Found by** a tester, as tally-4.

**Showed.** Status said that finality waited for probes beyond a partition. An answer about the same time had no edges and no warning.

**Cause.** The hold reached only the watermarks and status.

**Fix.** A log reports where the hold begins, and a range that reaches past that gets `sources_behind`.

**Cost.** The loss of a node's machine puts that warning on live answers for up to `outage-pause`. After that there is none, which is [history-3](bug-history-3.md).

**Test.** `TestWhateverCouldHideACallerIsWarnedOf` in `internal/query`, and `TestTheHoldForAPartitionOutlastsTheRebuildingOfItsNode` in `internal/ingest/flowlog`.
