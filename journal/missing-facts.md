# What restores, imports and gaps can't show

## The problem

The known issues had about 25 items on restores, imports and the Kubernetes source, most with no test. Each rule below has a Go test that was seen to fail without it.
Nearly all were a missing fact that the code took to be favourable.

The first guess was that two rules would cover them: one for the time that a restore loses, and one that ties an import to its cluster. Those two closed four items. The rest lacked other facts.

## Restores

| Missing fact | Rule | Rejected |
|---|---|---|
| Which tenants came and went between a backup and a listing | No range owns that time. Each gets a claim that is only possible, so the join and the archive need nothing new | Doubting only the source's scope. A prefix may have come and gone too. Doubting every lease, which would discard what listings have just stated |
| Whether a file is older than a route's removal | An import keeps no route that a live source's listing has left out, in either order. Leases already had that rule | |
| Who sent a route that 0.4.0 stored | Once a source of its middlebox has lost its record, the route is unvouched until somebody sends it again | Doing so at every first listing. The upgrade would then have left all hand-sent routes unresolved |
| Whether another cluster had a quiet run's flows | Only `seq` 1 lets a live run watch time before the log began | Applying that to every run. A replay's heartbeats speak of old time too, and `TestWatchedTimeEndsWithItsSource` failed |
| That a service has lost all its workloads | The agent keeps that for 30 days, and lists it. Every restart had lost it, since each opens an epoch | Having the cluster keep what a listing leaves out, which is [backup-7](bugs/backup-7.md) again |
| What the other replicas deleted for a budget | Only a logged trim deletes | Having followers propose, which the groups don't allow |
| Whether a skipped node is down | The operator's override says so, until the node is heard | |

The rule for ranges first had no exception, and `test/upgrade` failed: its scheduler replays all its events after the restore. Such a source now says so by the progress in its listing.
A lease or claim that a source lists for an address itself is its word, and stands for the lost time.

Those ranges first lost their time with no notice once the cluster had started. With a source that listed 30 s late, and one flow in 501 to a range, the range's final answer was "No callers".
`restored` now reaches as far as that doubt. It is not extended where there is no range, since nothing is taken there.

## Imports

| Missing fact | Rule | Rejected |
|---|---|---|
| Which cluster took a batch | Every request names it. A stand-in had taken 10,000 of 90,000 flows unnoticed, and a restored cluster had got flows before their import, which then looked like an earlier release's | More checks between batches |
| Whether two times are one, rounded differently | Rows are compared at the coarser file's precision, rounded down and up | Refusing all files of one command that share time, as every set of per-machine logs does |
| Whether a file has grown, or was cut within a second | Rows of one whole second with no ports identify no longer file. Of several imports that a file begins with, the longest counts | A least number of rows, which is a guess. The path, which a rotated log keeps |
| Whether a capture has every call | Its windows warn, unless the user gives `--unfiltered` | Comparing the nodes that its endpoints name, which misses filters |
| How a capture's last handshakes ended | Their windows and the next warn | Counting them as witnesses, which drops the last calls of every capture |
| Whether a backend was replaced | A removal beside the routes makes rejections uncertain | Dropping it, which is a false all-clear for a quiet backend |

An import with a late row is still sent again after a restore, and its flows are then listed as late. Skipping it was rejected: a backup lacks the late batches that were waiting for their leases.

## Gaps of the Kubernetes source

- **A pod that a Service selected between two snapshots** can be known if the watch brought its versions. The Service's owner is now dated by when such a pod left.
- **What came and went beyond the API server's history** can't be. Giving the whole gap to nobody would unname the fleet after each long stop, for a rare edit. The gap gets `leases_unwatched`.
- **A restore of etcd** restarts the API server or its cache, and so breaks the watches. A watch that fails, ends over a second early, or spans a pause of the process is now followed by a list. A late end counted too at first, but a busy watch ends late, and lists would add to its load.
  Counting new connections was rejected: over HTTP/1.1 each list's own stopped watch would cause another.
- **A node's heartbeat** dates its addresses too, so a restart took the whole stop from every node that had reported in it, with no notice. Nodes now catch up from a cursor, as pods do.
  Marking such restarts was rejected: in a large cluster that is all of them.
- **The upgrade makes nodes fronts,** and a changed role takes the stop from each. That is marked. Giving the old claims the new role was not tried, since they reach into settled time.
- **A static file that is written during a stop** takes that time from all its lines, which gave a final "No callers". It now gets `leases_unwatched`, as does the gap of a lost directory.
- **A hand-written EndpointSlice** can't be meant for a pod that is younger than its entry.

## What stays

- **A switched source marks the map's history** (strays-8). The notice is needless only if those windows had no flow of its addresses, and raw flows are gone by then. An address with no other owner is not enough:
  its flows are then unattributed, and its service has a false all-clear. Nor is the former map's last acknowledgement, since probes may have moved first. The notice is the answer "unknown", so its script was removed.
- **One observer under two feed names** counts twice. Two machines may log equal rows, so the name is the only fact there is. The same file, or one that has grown, is refused. Only a part of it passes.

## Twin clusters

Two clusters that 0.4.0 restored from one backup share the IDs of the cluster and its stores ([backup-1](bugs/backup-1.md)). One's founder made both healthy nodes of the other give up their stores.

| Option | Verdict |
|---|---|
| Refuse an unknown store or roster | The twins' are equal |
| Draw a new ID or a random word at the upgrade | It lets in a twin that is there at the first start, and refuses every member that was down then |
| Ignore "stale" from a store that has accepted this boot | It holds only until the next restart, and a twin with fitting marks still joins Raft |
| **Compare the boots that each disk remembers** | Built. A boot is random, and every release has saved its peers'. Two members remember the same boot of a third, and twins have none in common |

A member that was down while all the others restarted has no boot in common either, nor has an image from before such a restart. So the rule applies only where the first view has no client addresses, as a restore leaves it.
At first such a disk was refused until an operator emptied it, where 0.4.1 had rebuilt it. Now it gives way when all other members are of one other lineage. A mere majority could make two of five give up at once, and with them a group's quorum.
Its view and its memory of its peers go too. A first version kept that memory, so a twin's new store took the healthy disks for old ones and never joined.
A restored disk that never met a peer remembers nothing. It has nothing but the backup, and is refused.
