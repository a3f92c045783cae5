# workers-hoard-memory: a log's workers took a gigabyte in each redeploy, and so slowed their own corrections

**Found by** the first try of [the hour at the Kestrel load](../where-the-fleet-breaks.md#an-hour) with [backlogs first](held-finality-fills-memory.md). It was stopped after 12 minutes.

**Showed.** A node with a slow disk gave up its log, and the one that then led two was short of memory within 8 minutes. Soon all three were, and refused flows. Workers had 0.8 to 1.3 GB of each heap.

**Cause.** A log's indexes of 110 s take about 3 GB, so on a node of 4 GiB corrections read them from the disk. That was three fifths of their time.
Slow passes start more workers, which take the page cache's memory, so passes get slower still. And a worker grew with time. It keeps 32 spare counters, and each kept the queues of the largest block that it had ever been given.

**Fix.** Once half of the memory is in use, a log gives new blocks to two workers. The others give back what counting reuses, and stop when their blocks have settled. Stopping them at once would lose their indexes.
A worker's spare counters keep 16 MB of queues together, and lanes that are three times too large are given back.

**Cost.** On such a node a log counts on two cores at most.

**Tests.** `TestANodeWithHalfItsMemoryInUseGivesNewBlocksToTwoWorkers` in `internal/ingest/flowlog`, and `TestSpareCountersKeepTheQueuesOfOneBlock` in `internal/ingest/join`.
