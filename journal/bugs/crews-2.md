# crews-2: a probe that moved to a restored cluster by a restart left no notice

**Found by** a tester, as crews-2.

**Showed.** It was awaited, but its calls until the move had gone to the old cluster. The windows were final without them.

**Cause.** A new run lacks no batch, and there was no gap before a source's first run.

**Fix.** A probe that is announced as older than the cluster, in the cluster's first 5 minutes, has a gap from that start to its first run.

**Cost.** One that `--await-flows` names, and that was not running, marks the time until it starts.

**Test.** `TestTheTimeUntilARunningProbeMovesHereByARestartIsMarked` in `internal/ingest/flowlog`.
