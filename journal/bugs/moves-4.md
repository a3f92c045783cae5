# moves-4: when one node's clocks leapt ahead, another adopted its time

**Found by** a tester, as moves-4. The fix of core-1 caused it.

**Showed.** With one of three nodes down, a follower's wall and monotonic clocks leapt an hour. The node with the right clock followed, and answered 0 flows with `stale: false`.

**Cause.** By the clocks alone, a peer's leap looks like this node's own suspension.

**Fix.** A welcome also says how long its sender has run, by its count of ticks. A node takes itself to have been suspended only if the peer ran for most of the time that it gained. Otherwise only the median of the voters moves the clock, and a voter whose time is over 2 s ahead does not confirm it.

**Cost.** One more field in a welcome. If only two voters run and one has leapt, the other can't rule out that it was suspended while its peer was paused. It keeps its time, but marks answers stale and has requests that seem ahead retried, until the third is back.

**Test.** `TestOneNodeWhoseClocksLeapMovesNoOthers` in `internal/cluster/replica`. Without the fix the right node is an hour ahead.
