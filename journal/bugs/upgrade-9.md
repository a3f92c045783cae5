# upgrade-9: a node went on reading a copy that its group had left out

**Found by** a tester, as upgrade-9.

**Showed.** A node crashed while copies moved. A healthy node's answers then lacked every later flow of one shard.

**Cause.** A copy that has moved is kept until all voters have saved the change, as its vote may be needed. It got no entries, but stayed current, and reads prefer the node's own copy.

**Fix.** A copy that the roster no longer lists here is kept for its vote alone. It is not current, serves no read, and is left out of routing, health and readiness.

The test then showed that such a node, if restarted, waited for the dead one. It counts that group's voters among its keepers, but they don't count it among theirs, and so never asked for its fence. A node now also asks a peer that has named a fence against the same node. The rules for vouching and excusing are unchanged.

**Cost.** None.

**Test.** `TestACopyThatItsGroupLeftOutIsNeitherReadNorCounted` in `internal/cluster/replica`. Without the fix, the read lacks acknowledged entries.
