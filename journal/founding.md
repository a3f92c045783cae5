# Founding is a one-time act

**Problem.** `--create` founded a cluster at any start at which all founders had empty disks. Founders that lost their disks out of their cluster's reach founded a second one, which acknowledged flows that the first never got.
[twins-14](bugs/twins-14.md) shows that no wait helps: their disks, flags and messages are those of a first start. `test/known/zones/second-cluster.py` shows it on real nodes.

**Rule.** Empty disks become a cluster only on an operator's order, which names those very disks.

| Option | Why not |
|---|---|
| Keep the flag, and have it taken out | That was 0.5.1. The loss is one forgotten edit away |
| An order that says only "found" | A copy that a proxy held, or the command's own retry after a lost reply, founds again once the disks are empty again |
| An order that names the asked node's disk | That node may never hear of the first founding, and then repeats it for the others' new disks |
| The asked node founds | Two orders at two nodes need a promise on every founder's disk, and a way to take it back |
| Save the order until it succeeds | It is standing state again |
| **A ticket that is a hash of all the founders' stores. Only the first founder acts on it** | Chosen. Its store saves the cluster before anyone hears of it, so there is one decision and nothing to take back |

The founders' list is now part of an empty disk's origin, since two lists would have two first founders.
`--create` is not needed, and is still accepted. The wait of 5 s for a cluster that still writes to a founder stays, against a mistaken `init`.
A repeated `init` exits 0, since after a lost reply it can't know whether the cluster is its own work. A restore needs no `init`: it is itself the operator's act, and its disks are not empty.

**Tested** by `TestOneInitFoundsAtMostOneCluster`: 60 seeds of 3 to 5 founders, with copies of one order sent to any node amid crashes, cuts and emptied disks. It counts the clusters on the disks.
It fails with no ticket needed, as before, and with any ticket accepted.

**Went wrong.** A new ticket forgot who was ready, and an answer to an earlier greeting then wrote to a map that was gone. That test found it. Such answers now go to their own round.

**Left.** An operator who runs `init` anew on emptied founders, while their cluster is out of reach, gets a second cluster. That is a first install in every input. It stops once the first reaches it, as before.

**Noticed.** With `init` polled, the replica tests' clusters formed a tick later, and four failed on their own premises: two with "the roster knows already", and two because the old disk was found out and retired.
The last two fail alike on 0.5.1 at one of 20 shifts of their start. That package's fixture now holds the ticket from the first tick, so its tests keep their timing.
A node that only joins had also begun to greet all of `--peers` at once. That changed which copies a full disk got in a test of drains, so it now greets them in turn, as before.

## Fine points of founding

It waits until all of `--peers` have run for 5 s with empty disks and the same list, and no other cluster has written to them in that time. If one of them knows of a cluster, the others join it, and `init` changes nothing and exits 0. So it is safe to repeat after a failure.

## Fine points of a node that can't join

| It is | Cause | Do |
|---|---|---|
| `waiting to hear of the cluster from …` | Its disk is empty, and none of its `--peers` knows of a cluster. A member that has kept its name and peer address finds the others by itself after 5 s. Any other node goes on waiting. No data is at risk. | If the cluster exists, mend the network, or restart the node with a current member in `--peers`. If there has never been one, run [`leasemap init`](../docs/operating.md#creating-a-cluster). |
| `waiting for the founders to create the cluster` | Its disk was restored. The founders that it names are not running, were restored from another file or list, or already belong to a cluster. | Restore and start them. If the restored cluster already runs, empty this node's data directory, and start it with `--peers`. |
| `refusing …: its disk or this node's may be from another restore` | The two disks share no history, as those of two restores of one backup by 0.4.0 don't. | Put the right disk back, or empty the data directory of the node that the others refuse. Two right disks can share none if a third node restarted while one was away: then [override](../docs/operating.md#the-wait-after-a-restart) either. |
| `a member of two clusters` | `leasemap init` made a second cluster of it and other nodes with new disks, and the first still has them as members. It takes no writes, even after a restart. | Empty their data directories, and start them again. What they acknowledged is in no other cluster: to keep it, first cut them off again, [override](../docs/operating.md#the-wait-after-a-restart) each, and take a backup. If the other cluster is the wrong one, stop it or remove them there, and override each. |
| `waiting for the cluster to admit it` | The others have no majority. | Bring them back. If that cluster is lost and this node is to found a new one, stop all its nodes, and restart this one. |
