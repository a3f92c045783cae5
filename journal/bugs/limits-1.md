# limits-1: a month of light traffic killed nodes, at each restart too

**Found by** a tester, as limits-1.

**Showed.** An import with a few flows in each of 250,000 windows killed nodes that had 512 MiB. So did a dozen batches of 90 bytes.

**Cause.** A shard kept about 500 bytes for each window that was open or had late rows, and could spill only the rows. Admission counted flows and bytes, but stage 1 also needs memory for each window.

**Fix.** Past 4,096 windows a shard packs runs of small ones into scratch files (`crate.go`), within a step too, and readers unpack one at a time. Admission charges each further window of a batch as 8 flows until it is counted. Refusing alone was rejected: an import holds its windows open until all are in, so it would never end.

**Cost.** A question about packed windows reads and decodes them. A reading can't leave out a move that touches over 16 such files. Sparse backlogs are taken more slowly. No format changes.

**Tests.** `TestAMonthOfLightWindowsTakesLittleMemory` and `TestShardsAgreeWithTheModelWhileTheirWindowsArePacked` in `internal/count/shard`, and `TestABatchIsChargedForItsWindowsUntilItIsCounted` in `internal/ingest/flowlog`.
