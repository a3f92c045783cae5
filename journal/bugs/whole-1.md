# whole-1: a node with a disk of 10 operations a second got its leads back, and stalled corrections

**Found by** the whole check of `docs/promises.md`, as its run `disk-10iops-control`.

**Showed.** In one run of `disk-10iops -at-control`, on a busy machine, the node was slow for 1.5 s and had its leads back 7 s later. Corrections then waited for up to 94 s, until the fault ended, and finality stood for 57 s. New edges were on time. The same fault passed on another node, and flapping.

**Cause.** By reading: only writes count towards slowness, and they stayed under half a second. A flow log's new leader must read its unsettled flows back, past the page cache, before it can correct any.

**Fix.** [Reads count too](../starved-nodes.md), and cost the leads for a minute. A limit on how long corrections wait would also move leads under an overload that all nodes share. The bug is too rare for runs to have shown it gone, so it stays listed.

**Cost.** A word in each frame.

**Test.** `TestReadsAreTimedByTheDisksPaceAndNotByTheirQueue` and `TestSlowReadsAreASymptomOnlyOnceThisNodesOwnAreForgotten`. Also `test/known/old/fault-test.sh`, with a shorter fault, which is expected to fail and often does not.
