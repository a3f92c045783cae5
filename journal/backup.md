# Backup and restore

**Problem.** History and leases live in one control group and several shards, each replicated by itself and never at rest. A backup must have them all as of one watermark, and a new cluster must start from that.

**Options.** Only the last was built, so there are no figures for the others.

| Option | Why not |
|---|---|
| Export answers and replay them through ingest | History has no addresses, so it can't be made into flows. Too-late leases would get other verdicts |
| Send the snapshots to a running cluster through its logs | 20 GB would pass through Raft, half-received files would have to be part of snapshots, and ingest would have to be shut out meanwhile |
| Prepare the founders' disks offline, from the groups' own snapshots | Chosen. Restore is the code that every restart runs, and history files are copied as they are |

**Founders that never talk.** The first plan had the founders compare a checksum while founding, which meant changes to the handshake. Deriving the IDs of the cluster and its stores from the archive and the list of founders needs none. Each disk starts as a full member, a wrong archive makes a node that the others refuse, and a disk that is restored again later is just an old disk.

**Positions.** Leases are versioned by the control log's index, so the new logs go on from the backup's index. Renumbering the events was the other way, and would have touched the table.

**Late rows were the hard part.** Final windows don't change, so any later moment gives the same. But a late batch reaches the shards at different moments, and plain snapshots would tear it. Retrying until nothing late arrives fails for ever under one stuck probe's trickle. So a hold collects the late rows that come after it, and all shards are cut at the greatest step that any had.

**The gap.** A restored cluster would have made the windows between backup and restore final and empty, with no warning. They get the notice `restored`.

**Wrong guess.** A damaged file first failed the backup, and the client's retry found it repaired. That works for one file, but starts 20 GB over for each. The backup now waits for the repair.

**Measured,** once, on a shared machine. Under 500,000 flows a second, a backup of 23 MB took 0.5 s. Another, with a node killed as it began, restored in 1.2 s and 21 MB of memory. Its 300,878 edges and 301,179 hops equalled the original's. A replay of 140 minutes, with a lease archive file and history files damaged on two of three nodes, gave the same answers after restores to three nodes and to five.

A backup of gigabytes was not tried. It reads one 1 MiB piece at a time, so its speed is bounded by the round trip between nodes, and a change of leader makes it start over.
