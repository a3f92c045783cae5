# The simulation of the whole cluster

## Design

**Answers are checked at the end.** A batch that its sender gave up may or may not count, so no oracle exists while the run goes on. Every answer is recorded. Once all is final, each doubtful batch is sent again: its windows are closed, so `duplicate` means that it counts and `late` that it does not. That gives one exact oracle, and a node that lies here disagrees with its own totals.

**Open windows are bounded, not compared.** An answer's total, and its flows between two anchor services whose addresses never change hands, must lie between what it claims to reach and what counts in the end.

**Event time runs up to 200 times faster than the clock.** Otherwise a schedule of a minute would never reach the lease archive or the roll-ups of history.

**Senders know whether they told the truth.** A punctual record that is answered as late is a failure, unless its window has a notice. Without this, a watermark that moves too early passes: the oracle just follows the verdicts.

**Lasting faults get time of their own.** A restart beside a node that is long gone takes 20 s, which was a whole storm. Half of the schedules are 40 s longer and have such faults, and the others keep the quick ones as thick as before.

**A trial checks waits.** In a storm anything may be slow, so only right answers and recovery can be checked. A trial plants one fault in a healthy cluster, before the storm, and the sound nodes must give fresh answers within 15 s.

## Bugs it found

| Bug | How often | Fix |
|---|---|---|
| A late batch was attributed on arrival, and never corrected. Its flows in open windows could stay with an address's previous tenant, under `late`. | 3 of the first 12 schedules | A block's late flows are counted by the first step whose leases are fixed past them |
| A snapshot's files were copied unread. One flipped bit in a leader's history file reached all three copies as replicas moved, and that minute was lost. Answers about it were labelled partial. | 1 of about 3,000 | The receiver checks each file, and turns to another voter |
| A node went on sending through a relay that had been destroyed, and a group never elected another leader. | 1 of 1,000 | Only a race starts a detour, and a relay that has died is left |
| A question about an unknown service, on a node without its lease table, panicked. | 2 of 1,000 | The table is checked for in one place |

One failure is not fixed, and the test still reports it, about once in 10,000 schedules. A node with an empty disk whose `--peers` have all been removed from the cluster waits for ever, and says for whom. No data is at risk, and restarting it with a living member in `--peers` ends the wait. It could greet the members that still send to its address, but then a stale cluster could also capture the founders of a new one.

Slot moves were the main suspect, and showed no fault.

## Mistakes in the test itself

Each was a sender or operator that broke the API's rules, and was mended without loosening a check.

- A sender stated progress past records that it had taken but not yet listed as unacknowledged.
- A scheduler said `last` before it had been given its events.
- After a fast replay, records were due at event times that took 20 minutes to come.
- The last question left out the batches that had just been resolved.
- A doubtful batch beyond the last final window was left out of the oracle, though it had been saved.
- The anchors' first flows could be counted before a log had their leases, and were then rightly `(unattributed)` until corrected.
- A node was destroyed while another was restarting, and no operator overrode the wait.
- A probe split its backlog into a batch for each network. The first moved its inferred progress past the second's flows.

## Proof that it notices

`scripts/sabotage` takes out syncs, deduplication, step numbering, the old-disk check, corrections, or the batch names that move with a slot. Each failed the first or second schedule. Without syncs the cluster mostly stops for good, because the old-disk check catches the lost writes. Without that check, 3 of 16 schedules failed, 2 of them with nodes that disagreed on the control log.

It also takes out failed calls, networks, ranges and rival claims, which failed within 4 schedules, and detours, the judging of slow nodes and the lone restart, which failed a trial within 33.

A fence that is never lifted passed 200 schedules at first. The old disk was from before the third node went, so that node noticed it, and the fence never mattered. With the disk taken after that, 2 of 120 schedules fail. A fence that forgets its positions, or does not drop its peer's messages, still passes the schedules, and has a test of its own.

## Runs

| Commit | Seeds | Failed |
|---|---|---|
| `da3e327`, with both fixes | 1 to 10,000, in 16 minutes on 8 processes | 2: the node with no living peer (8244), and the oracle's missing batch (2216) |
| `ac15de2`, which also bounds open windows' totals | 30,001 to 31,200 | 0 |

## Fine points of a schedule

A schedule runs 3 to 6 nodes with their real code on one goroutine. Only the network, the disks and the clocks are simulated. Its seed decides everything:

- **The fleet:** reused addresses, gateways, proxies, routes, IPv6, failed calls, nested ranges, overlapping networks and rival claims, played live or replayed at up to 200 times the clock's speed.
- **The senders:** stated or inferred progress, `last`, delays, retries, repeats, reused names, late batches, too-late leases, and batches given up.
- **The cluster:** the number of founders and shards, snapshots so small that logs are often truncated and sent, and in a third of the schedules counts so slow that stage 1 starts more workers.
- **The faults:** lost, repeated and reordered messages; partitions, also one-way; pauses; crashes and power cuts; slow, full and failing disks; a wrong clock; nodes that join, drain and are lost. One node at a time may have an old, empty or corrupted disk.
- **Lasting faults,** in half of the schedules: one node with a slow or hung disk, a slow CPU, delay or loss; one link cut, both ways or one; any of these coming and going, or following a hiccup; and a restart while another node is long gone, with an old disk on either.

All the while, readers question random nodes. Then the faults end, and each answer is checked against `internal/tools/recompute`:

| Checked | How |
|---|---|
| Final windows | Whatever any node ever called final equals the recomputation |
| Settled windows | No hop has more flows than it ends with |
| Open windows | The total, and its failed part, are never more than count in the end |
| Batches | Acknowledged ones count once, late ones only under `late`, refused ones never, and unknown ones whole or not at all |
| Outages | Every node has each final one once and unchanged, from when any first had it. Some schedules plant outages, whose times and counts must be exact |
| Watermarks | They never retreat. They never pass a truthful source, unless it fell silent and the window says so |
| Labels | An answer covers what `as_of` claims, and if not stale, all that was acknowledged 5 s before. No count is zero or less |
| One fault | A quarter of the schedules begin with one lasting fault, or one restart beside a dead node. Within 15 s the sound nodes take flows and give fresh answers, while it lasts |
| Recovery | Within 4 virtual minutes the cluster is healthy and every window is final |

A second test plays [each pair of faults](../docs/promises.md) on three nodes, and holds new edges to 2 s at p99. A third gives one fleet to clusters of different shapes, in different orders and batches, and compares their windows.
