# upgrade-4 and storage-7: founders with new disks founded a second cluster

**Found by** two testers, as upgrade-4 and storage-7.

**Showed.** The three founders of a larger cluster came back with empty disks and `--create`. Within a second they were a new cluster, which acknowledged flows that the real one never got.

**Cause.** Founders asked only each other. They heeded the members that wrote to them after 5 s, and founded in under one.

**Fix.** An empty founder is ready only when no cluster has written to it for 5 s, and it greets any member that does at once. Members greet the silent each second, and everybody while the roster has no leader, since then nothing else goes to a drained node.

**Cost.** A new cluster takes 5 s longer to form, except under `leasemap up`, which knows that its own is new. A running node of a lost cluster keeps its founders' addresses from founding another.

**A limit.** It takes the loss of every founder's disk at once, and a partition, where one disk at a time is promised. On six real nodes, with three paused, the emptied founders formed a healthy cluster of their own. If no living member can reach any founder, they see just what they saw at their first start, and no rule can tell the two apart. Lease sources then notice the other ID (see bug-backup-5.md).

A second reader found no way round that. The founders' disks, flags and messages are the same in both cases, so whatever founds the first cluster founds the second. A longer wait only needs a longer cut. What would tell them apart is an input that is given once, such as a separate command to create the cluster. Every documented way to start one passes `--create` at each start, so that is a change for a release that may break them. Until then, dropping `--create` after the first start closes the case.

**Test.** `TestFoundersWithNewDisksRejoinTheLivingCluster` in `internal/cluster/replica`, with and without a leader. Without the fix they are in a second cluster.

**Noticed.** `TestCallFindsANewLeaderBeforeTheRosterDoes` failed when its cluster formed 5 s later. It holds only if the caller's last greeting to the dead leader is overdue; otherwise the call ends as "the leader changed", which is safe. Seed 5 of `TestSchedules` failed too: its senders start on a fixed clock, 5 s in, so one stated progress past events that it had not yet been given. Both packages do their first founding without the wait, so their tests keep their timing.
