# upgrade-4 and storage-7: founders with new disks founded a second cluster

**Found by** two testers, as upgrade-4 and storage-7.

**Showed.** The three founders of a larger cluster came back with empty disks and `--create`. Within a second they were a new cluster, which acknowledged flows that the real one never got.

**Cause.** Founders asked only each other. They heeded the members that wrote to them after 5 s, and founded in under one.

**Fix.** An empty founder is ready only when no cluster has written to it for 5 s, and it greets any member that does at once. Members greet the silent each second, and everybody while the roster has no leader, since then nothing else goes to a drained node.

**Cost.** A new cluster takes 5 s longer to form, except under `leasemap up`, which knows that its own is new. A running node of a lost cluster keeps its founders' addresses from founding another.

**Out of reach.** A tester showed the rest on 0.5.0: three drained founders came back empty during a cut of 15 s. Both clusters stayed healthy for good, and the real one lacked an acknowledged batch.
The founders' disks, flags and messages are then the same as at their first start, so whatever founds the first cluster founds the second. A longer wait only needs a longer cut.

So founding must be an input that is given once. The manifests passed `--create` at every start, and now do so only while a ConfigMap exists, which the install deletes. The manual has the flag taken out after the first start.
Refusing `--create` altogether, for a command that founds, was rejected: it breaks every service file and script, and a script that ran that command at each start would be as unsafe.

Where the flag is left in, the second cluster now stops once the first reaches it. A node takes no frames while a cluster that has a leader greets it as its missing member. A stray node of a lost cluster has no leader, so it stops nobody.
**What the second cluster acknowledged during the cut is still only there.**

That costs two more steps in a new install on Kubernetes, and a field in greetings. A node that two living clusters have under one name and address serves neither until one removes it.

**Test.** `TestFoundersWithNewDisksRejoinTheLivingCluster` in `internal/cluster/replica`, with and without a leader. Without the fix they are in a second cluster. `TestASecondClusterTakesNoWriteOnceTheFirstReachesItsFounders` has the cut, and `TestNodesFoundAClusterOnlyDuringTheInstall` in `agent/internal/deploytest` the manifests.

**Noticed.** `TestCallFindsANewLeaderBeforeTheRosterDoes` failed when its cluster formed 5 s later. It holds only if the caller's last greeting to the dead leader is overdue; otherwise the call ends as "the leader changed", which is safe. Seed 5 of `TestSchedules` failed too: its senders start on a fixed clock, 5 s in, so one stated progress past events that it had not yet been given. Both packages do their first founding without the wait, so their tests keep their timing.
