# Formats that had changed under 0.6.0's numbers

## The problem

The work that followed f753c04f took 0.6.0 for unreleased, and changed its formats in place. That commit then counted as released, and it promises that the next release rolls.
With the fixtures that its own programs wrote, nodes crashed on their first shard entry.

A crash was the kind case. The worse ones were silent, and no fixture of an earlier release could show them.

## Finding them

The pages of formats named about half. The diff was 34,000 lines, and mostly renames, so two throwaway tools cut it down:

- One compared the fields of every struct in both trees, and listed those that are stored as arrays. That found three that had grown, and a field that had gone.
- One diffed the code with comments and repeated renames left out. That left 2,400 lines in control, the lease table, ingest and the node, which were read.

| Change | What it would have done to 0.6.0's data |
|---|---|
| The lease table's `Tombstones` had moved into its partitions | **Dropped them, with no error.** A retired source's claims would have held again |
| Entries pause, and others get 429 meanwhile | A replay could have refused a request that 0.6.0 had acknowledged |
| A waiting source's room, the review of labels, doubts on claims with an end, announced sources after a restore | Replicas that began at different snapshots would have differed |
| A region's order has a ticket, and its refusal is logged | A node of 0.6.0 would have carried out a refused order |
| A clock that contradicts its flows | The same batch would have had a notice on one replica and none on another |
| `catalogued` had grown, and a cut's blocks had bounds | A snapshot with teams, or with a large cut, could not be read |
| `Report` and `Skew` had grown, and `park-budget` could be −1 | A node of 0.6.0 could not have read reports or snapshots, and would have refused all flows while any were parked |

The changes to batches, steps, shards, the judge and regions have [a page of their own](outages-across-an-upgrade.md).

## The decision

| Option | Verdict |
|---|---|
| Stop all nodes for this upgrade | It breaks 0.6.0's promise, and still needs the old rules for the replay |
| Go back to 0.6.0's code | It loses about a dozen fixes, and the partitioned table |
| **Keep both rules, and change at one entry** | Control's first tick after finalizing names version 9. A flow log's next count then names its version 8 |

Most of it came cheaply, since a table with one partition never pauses and cuts in one turn, as 0.6.0's does. So that rule is one condition, which stops the splitting.

A stored array that has grown leaves out its new fields while they are zero (`codec.EncodeGrown`), and only the new rules set them. That needs no version at the place of encoding.

The cost is that those fixes wait for `leasemap upgrade finalize`, and that a backup of 0.6.0 is restored without them. A cluster of 0.6.0 keeps its `park-budget` of 20 GB.

One difference stays under the old rules. While a stale source is passed over, 0.6.0 rebuilt its set of listed events after each cut, and this release strikes the archived acquires from it.
By reading, the extra members name only events that have left memory, which nothing looks up.

## Tests

`test/upgrade/testdata/0.6.0` has that release's disks, backups, spools and agents' directories. `TestRollingFromTheLastRelease` rolls two regions from its real program under load, back and forward again, and retires a source of 17,000 claims after each node.
`TestUntilAnUpgradeIsFinalizedNoEntryPausesAndTheLastReleaseCanReadTheSnapshot` checks control alone.
