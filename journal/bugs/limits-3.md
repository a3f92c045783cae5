# limits-3: queries about probes were stored with no bound

**Found by** a tester, as limits-3.

**Showed.** A few thousand probes with 2,048 ranges each killed nodes that had 512 MiB, and again at each restart.

**Cause.** Descriptions went into the flow logs without admission, and every node indexes all of them.

**Fix.** All descriptions may weigh a twelfth of a node's memory. Between two readings of the logs, a node adds only its share of what is left. Only growth is charged, and missed calls are noted even when their query is refused. A node that finds over twice its budget stored, as 0.4.0 may have left, indexes the smallest machines, logs that, and refuses the others' queries.

Heartbeats under ever new names had no bound either. A log now takes 150,000 sources, or fewer with less memory, and refuses new ones beyond that. That is no outage, so finality goes on.

**Cost.** A refused probe's addresses count as having none. A stopped probe keeps its weight until its source is forgotten. A source that is refused is unknown to the cluster, so its flows may be late when it gets in. A log goes over the bound by what one tick or a move of slots brings.

**Test.** `TestProbesRangesAreRefusedBeforeTheyFillMemory` in `test/finality`. Without the fix all 60 machines are taken. `TestAFullLogRefusesOnlyNewSources` in `internal/ingest/flowlog`.
