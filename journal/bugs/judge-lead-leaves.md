# judge-lead-leaves: the judge's lead left its node for seconds

**Found by** runs at the fleet load.

**Showed.** In 130 s of calm load the outages group of four regions changed its leader for 2 to 4 s, 11 times. No other group moved with it, and no node logged a reason. The judge started cold each time.

**Cause.** They were elections. A follower had heard nothing of that group for 0.8 s, though it had heard the same node a tick before. On the leader, one tick came up to 1.4 s late while the loop flushed
100 to 190 times, so the loop ran and its timer did not. By reading of Go's runtime, a timer belongs to one processor, and only an idle one takes another's. The judge keeps all of them busy.
Heartbeats go by ticks. A flow log or a shard always has entries to send, which count as heartbeats, and the outages group has one in ten seconds.

**Wrong guesses.** That the leader found itself unfit and passed the lead on, and that a checkpoint held up the connection.

**Fix.** A flush that finds the tick two ticks late sends the heartbeats itself. The first version went by the time since the last heartbeat. That also kept a starved leader's leads a second longer, and
`TestWorkLeavesASlowNodeAndStaysAwayWhileItsFaultComesAndGoes` failed. So it goes by the flush before, which tells a late timer from a long queue.

**Gain by itself.** On the same build with only this, four runs with 660 s of load had no such election. Two of them had the first version. The lead still moves with all others when the node is slow.

**Test.** `TestALeaderWhoseTimersAreLateKeepsItsIdleGroups` in `internal/cluster/replica`, which had six elections without it.
