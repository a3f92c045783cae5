# A copy that has caught up once may be behind now

A replica is *current* from the moment that it first reaches a leader's commit index. Three faults
took that, or less, to mean that it knows the present.

| Fault | Cause | Now |
|---|---|---|
| A false 409 on a change of settings | The old value, and what would be deleted, came from the node's own view | A barrier goes through the control log first, as for a backup |
| A false 404 on draining a node that had just joined | The name was looked up in the node's own roster | The roster's log decides |
| `final_before` went back on a node that never restarted | Below | A node serves no shard read until it has replayed control |

Retrying the change with the value in the conflict would have cured the 409, but not a deletion that
was misjudged. The other uses of the local view either refuse for now (429, `future_time`), or are
judged again in the log.

## Why `final_before` went back

After the other two nodes were killed, the survivor's shards were behind the clock, so it read each
from its leader. A restarted node can lead a shard before it has replayed the control log. A shard
takes its watermarks from its node's copy of control, so they fell to its last sealed minute, and
an answer is lowered to what all of its parts can meet. In the simulator, with a slow control lane,
the survivor's status went back 40 s. Sealing trails by up to two minutes, which fits the 100 s that
was seen. That run left no logs, so this is the one cause found, not a proof that it was that one.

The status has no rows, so it also keeps the highest watermarks that it has given. An answer can't:
its `final_before` says which of its own windows are final, and programs wait on it. So a partial
answer still lowers it to the start of its range. Keeping it there and relabelling only the windows
would have those programs take a partial answer for a final one.
