# tally-2: `--rebuild-after` ended the hold for a partition

**Found by** a tester, as tally-2.

**Showed.** With `--rebuild-after 20s` and a cut of 100 s, 64 of a new probe's 108 flows were late, though status promised a wait of 5 minutes.

**Cause.** A node that had been given up never counted as cut off.

**Fix.** It counts, and only `outage-pause` ends the hold. If its machine goes only after it was given up, the cut dates from when it fell silent, as in [groups-6](groups-6.md).

**Cost.** A short `--rebuild-after` no longer shortens the wait for finality after a machine is lost.

**Test.** `TestTheHoldForAPartitionOutlastsTheRebuildingOfItsNode` in `internal/ingest/flowlog`.
