# What happens once is recorded, or repaired once

**Problem.** Five known issues were left beside [founding](founding.md). In each, something that had happened once either left no trace, or left one that nothing took away:
a partition ([history-3](bugs/history-3.md)), lost time on all clocks ([moves-5](bugs/moves-5.md)), a corrected claim ([tenants-12](bugs/tenants-12.md)),
an upgrade ([disks-6](bugs/disks-6.md)) and a delayed order ([backup-11](bugs/backup-11.md)). Each had a script that showed it on real nodes.

## A node that is out of reach

The majority sees the same whether a machine is dead, or cut off with a new probe beside it. Windows waited, or answers warned, for `outage-pause`, and then claimed to be whole.
Now the windows from just before the node went get `node_out_of_reach` once that time is over. The entry that closes them records it.

| Option | Why not |
|---|---|
| Wait until the node is back | A lost machine would stop finality |
| Mark every window that closes while a node is silent | A restart of two minutes would mark history for good. Under `outage-pause` answers already warn, and then list the probe's flows as late |
| Mark only if its machine answers no dial | A firewall that rejects looks like a stopped node |
| Use `sources_silent` | That code excuses a stopped relay, so a dead node would have silenced pages |
| **Take over where the wait and the warning end** | Chosen |

**Cost.** While a node stays dead and is not drained, every new window has the notice, so none gives an all-clear. A drain is the operator's word that nothing runs there.
A cluster of three refused that word, since it could not move the copies (reach-1). The drain of a silent node that can't be spared now records only the word, which ends when the node is heard.
Putting it in the state `draining` was rejected: it would come back to a cluster with two active nodes, and need a `resume`.

## Clocks that are all behind

The nodes' inputs are those of a sound cluster at an earlier time, so only a reader can tell. The Go client, and so the commands, and the map now call an answer stale if its `as_of` is over 5 s old by their own clock.
With equal clocks that adds nothing, since `Leasemap-Fresh-Ms` runs out sooner. No tolerance was added: any would pass some old answer for fresh.

**Cost.** A reader whose clock is over about 4 s fast sees live answers as stale. The warning names both causes.

Clocks that are set back into fixed time do leave a trace, since nothing is fixed ahead of the clock. Every node's answers are stale until the clock has passed that time again.

So do probes whose clocks are right. If every probe at work is over 5 s ahead, either they or the nodes are wrong, and in both histories the present's calls are dated after the answer's range. So answers are stale.
One probe with a right clock clears that, since it shows the others to be the wrong ones. Going by stated progress would need no new field, but a sender may vouch for the rest of a window.
Prometheus has a clock of its own, so an alert compares the cluster's with that.

**Left.** A cluster that is over a minute behind refuses right batches with `future_time`, so no log learns their clocks.

## Commands with no ticket

"2d, then 90d" with the first delayed, and "90d, then 2d", bring a node the same bytes at the same times. So for a time a command with no ticket changed nothing, and was answered with a ticket, by a 307. Only a sender that is still waiting can use that.

**That was undone before it was released,** since it [stopped every script that follows 0.6.0's manual](bugs/wardens-1.md). These were the other options.

| Option | Why not |
|---|---|
| Refuse them all | Every program that follows 0.5.1's manual stops. Most HTTP clients follow a 307 with no change |
| Take only the first on each subject | A flow source's record stays in its old log as it moves, and a script would work once |
| A 307 for `curl` too | It follows none by default, and `--fail` takes one for a success, so a script would do nothing in silence |

## Roles that release 0.5.0 kept

The first entry of this release works the roles out again from the records in memory. The result counts from the first window that has not closed, since replicas may have sealed earlier ones.

Applying an entry must not wait for files, and trusting memory alone would take the role from a proxy that has no workload just then.
Ending an archived role if memory has its service in other roles alone was tried, and ended a true proxy's whose service also had a plain job (roles-1).
Such a role is now only suspect. The leader reads the archive, as it does for an early release's names, and logs the roles that it has. The rest end from the first window that is open then.

## Targets that 0.5.0 sealed

As 0.5.0 took over from 0.4.1, each replica sealed again from its own snapshot, now with targets. The plan was to ignore those at the next upgrade, but no replicated state says when the first one was, or whether there was one.
`StartedAt` looked like a mark, and 0.4.1 sets it too. Ignoring all targets from before this release would have cost every cluster its whole history of who was failing.

The files do say. Each replica reads its footers, oldest first, up to the first that has only paths with targets, and tells control how far they lack them. All then ignore the targets before the furthest.
No file is rewritten. A roll-up that spans that time is read by its parts, and an hour that is kept only whole counts as without.

**Cost.** An upgraded cluster's replicas read those footers at each start, which is mostly one. Nodes can still disagree until the last has started and reported.

## A delayed order is a limit

| | The operator sends | The network | The node gets |
|---|---|---|---|
| 1 | 2d, gives up, then 90d | Holds the first | 90d, then 2d |
| 2 | 90d, then 2d | Holds nothing | 90d, then 2d |

Without a ticket the bytes and their times are the same, and the operator's last word differs. The answer claims neither: it says that 90d became 2d.
No such order deletes history, and the commands and the Go client always take a ticket, which records the missing fact.

## Tests

| Of | Test |
|---|---|
| The notice | `TestANodeThatIsOutOfReachForLongLeavesANotice` and the next in `internal/ingest/flowlog`; the script history-3, whose control must have none |
| Readers | `TestAnAnswerThatIsOldByTheReadersClockIsStale` in `client`; the map's story in `stale_test.go`; the script moves-5 |
| Roles | `TestAnUpgradeEndsARoleThatOutlivedItsClaim`: 100 seeds against a table that never had the role; the script tenants-12 |
| Targets | `TestReplicasThatSealedTargetsFromDifferentMinutesComeToAgree`: 6 seeds against the replica that has fewer; the script disks-6 |
| The order | The script backup-11 |

Three scripts' checks changed with the answer that they expect. history-3 asks for the notice, where it asked for the flows in the totals.
moves-5 reads by a command, where it read the node's own label. backup-11 asks for the replaced value, where it asked for the later one to stand.

## The review refused both limits

A limit's answer must claim neither history. With all clocks behind, the node says `"stale": false` and its scrapes say that they are up. After clocks are set back,
`leasemap failing` also exits with 0 and no warning, since its range is final. Nor are the inputs those of a sound cluster then: `final_before` is ahead of the clock.

A delayed order's two histories do have the same inputs, but the cluster acts on one of them, and its answer goes to a sender that has gone.
A delayed retirement ends the leases of a source that was declared since, and is told only `ok`. Refusing orders with no ticket would end it. Its script again asks for the later order to stand.

## Fine points of tickets

An order with a ticket may be sent again, to any node. It takes effect at most once, and each copy gets the same outcome.
A refusal with `ticket_spent`, as while a probe moves between nodes, asks for a new ticket.
It is refused with 409 if the ticket is over 30 s old, or if since the ticket was made:

- another order about the same setting, source or node has taken effect,
- the source to retire has come back, or the source to declare has ended.

Each request without a ticket is an order of its own, and counts from its arrival. It can thus undo a later one. So one that would delete history gets 400, as does one that might while a shard can't say. After a pause, a node
refuses it with 429 for as long as the pause lasted, up to a minute. That holds for `override` too, which takes no ticket.
