# old-10: a node's status took its watermarks back across a restart

**Found by** a reading of the known limits, as old-10.

**Showed.** All nodes were killed, and one was started. Its status gave the Unix epoch for both watermarks.

**Cause.** The furthest watermarks that a status had given were kept only in memory.

**Fix.** They are saved in the node's store before a status gives them.

**Cost.** A status that has new watermarks waits for one sync, or half a second if the disk hangs. They can still go back if the node then loses power, or returns on an empty or old disk.

**A limit.** A real node that returned with an empty disk gave the epoch for 0.7 s, with `partial`, `stale`, `healthy: false` and a failing `/readyz`, and then the watermarks that it had given before. The cluster's watermarks had not moved, and nothing was called final that was not. The promises allow stale data that is labelled. Such a node has no record of what it said, so it could only withhold its status, which is what tells an operator why it waits.

**Test.** `TestAStatusKeepsItsWatermarksAcrossAPowerCut` in `internal/node`.
