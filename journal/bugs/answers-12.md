# answers-12: after shards were added, one ghost cut off a proxy's callers

**Found by** a tester, as answers-12.

**Showed.** As a cluster grew from 3 to 19 nodes, checkout's only caller became quiet and possible for about 100 s.

**Cause.** A new shard has no hops from before its first window. So that all shards follow a proxy alike, all dropped their habits at that window.

**Fix.** While the hour before the settled mark reaches back past the newest shards, the asker reads the habits from shard 0, which has every window, and sends them with each question. Copying the hops into new shards was rejected, since it would change what the logs hold.

**Left.** A shard's index of windows that are held open for minutes uses its own habits. That can affect only a quiet caller's `via` and `last_seen`.

**Cost.** In that hour a live question carries the habits, and about one a second takes one more round trip. If shard 0 does not answer, the old rule holds.

**Test.** `TestANewShardFollowsAProxyOnTheHabitsOfTheFirst` in `internal/count/shard` and `TestEveryShardIsLentHabitsForAnHourAfterAGrowth` in `internal/query`. Both fail without the fix.
