# Founding is a one-time act

**Problem.** `--create` founded a cluster at any start at which all founders had empty disks. Founders that lost their disks out of their cluster's reach founded a second one, which acknowledged flows that the first never got.
[twins-14](bug-twins-14.md) shows that no wait helps: their disks, flags and messages are those of a first start. `test/known/zones/second-cluster.py` shows it on real nodes.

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
