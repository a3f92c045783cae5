# Old, empty and damaged disks

## The problem

Raft trusts a disk to remember. A node that returns with an earlier image of its disk can
vote for a peer that lacks an acknowledged entry, and the entry is then overwritten with
no error. `TestWithoutTheCheckAWriteIsLost` shows it.

## What was built

The recipe is in `docs/formats/replication.md`: store IDs, marks, two rounds of questions,
floors, and retirement. Four choices were added to the first plan.

- **Every frame is checked, not only the handshake.** With moves, an old disk may not know
  who its peers now are. Each frame carries the mark that its sender booted with, so any
  peer can refuse it. The same comparison fences off earlier boots, with no list of them.
- **Nothing is written before the check passes.** Otherwise each restart would raise an old
  disk's mark, and a few would hide it.
- **Witnesses report what is in memory,** not what is synced, and a candidate asks for votes
  only once its term is synced. Both close a gap that asynchronous writes open.
- **A replica that moves away keeps its term, vote and last position.** One Raft ID per
  store is then safe even if the replica comes back.

The whole node waits for a silent witness, rather than just the groups that they share.
That is simpler, and on three nodes it is the same thing.

## What the simulation found

Each seed is 25 faults under load on 3 to 10 nodes, with one bad disk at a time.

| Wrong guess | What happened | Now |
|---|---|---|
| Promote the new store, then remove the old | Four voters, one gone for good. When the same node's disk failed again, no quorum was left, ever. 3 of the first 10 seeds. | A retired voter is removed first |
| Then: remove any voter first if it lags | Two voters because of a slow disk, then one bad disk. 2 of 1,200 seeds. | Only retired voters go first |
| A removed voter may drop its copy once the leader has applied the removal | By reasoning from the first row: after a power cut the others can forget that the removal was committed | It waits until every voter has saved that |
| Every holder's log sets the floor | A learner, or a store since retired, had an uncommitted entry that no voter could reach, so nobody could be elected. 6 of 900 seeds. | Learners report committed entries; floors are recomputed from current witnesses |
| Truncation need only ask open replicas | While a node stopped there were none, so it deleted entries that it needed, and retired itself at the next start | Any unasked group blocks truncation |
| A remembered request ID stops repeats | A repeated frame was obeyed again after the receiver restarted | A submission names the boot that it is for |
| A heartbeat beyond the log's end proves an old disk | A copy moved away and straight back, and a delayed heartbeat retired a sound store. 1 of 5,400 seeds. | Entries that were dropped on purpose don't count, at first |

Reading the code found one more. Any failed read retired the store, so running out of
file descriptors could have retired all three at once. Only a failed checksum or a missing
file does now.

| Variant | Seeds | Replicas diverged | Never recovered |
|---|---|---|---|
| Check taken out (`-unchecked`, at `85d7a0b`) | 400 | 55 | 18 |
| As built | 3,000 | 0 | 0 |

## What is still not covered

- Two of a group's three disks failing before the first is rebuilt. The group stays without
  a leader, and the retired stores' files are kept, but no command brings them back.
- Putting back images of all disks that were taken at different times. All but the newest
  may retire.
- An override while the disk is in fact old.
