# Holds in place of pauses

## The problem

Closing waited for senders that had been turned away, by several mechanisms that each had its own memory. Every flow log's leader watched for partitions by itself, and
forgot at each election. Any refusal in any log paused all closing, for as long again as it had lasted, and `relief` then let a full disk close some windows after all.
With a hundred logs, one is nearly always refusing. `status` could say only "paused".

## The rule

A flow log records facts: the earliest flow that it refused, who waits for credit, and that it was down. Control's leader makes holds of those and of absent nodes, and each tick logs them.
Closing goes as far as the earliest hold. The policy is in one file that no replica runs, so changing it needs no rule for replay.

| Question | Tried or considered | Chosen |
|---|---|---|
| From when does an outage hold, since nobody saw who tried? | `CloseBefore`: overlapping outages then chain, and nothing ever closes. The clock less `close-delay`: that loses a replay's second sender, whose flows are old | Where closing would have been without any hold. A sender would have been late for that anyway |
| How long does a refusal hold? | As long again as it lasted. In the generated histories a sender that doubles its wait came one second after that | The same, and 4 s more |
| Does a refusal count as downtime? | It did, for the whole log, so under steady refusals a dead probe was never passed over | Only for the refused slots, as a wait for credit did |
| Can a slot move go without a hold? | A source that its giver has just acknowledged may be behind what the taker closes | The hold lasts until the giver reports its fence. After that the giver refuses the slot, which is a refusal like any other |
| Which probes does an absent node hold? | Comparing uptimes lost data, since excused waits shift those ([keepers-1](bugs/ingest.md#keepers-1-a-burst-of-load-during-a-partition-ended-the-wait-for-the-probes-beyond-it)) | Each source keeps the clock of its last advance, and each node's hold the clock as it went. That ends [groups-4](bugs/ingest.md#groups-4-while-a-drained-node-is-stopped-a-probe-that-dies-near-a-restart-holds-finality-for-an-hour) |

In 15 generated histories of 10 minutes, some hold stands for over 95% of the time. No window closes past a sender that is kept out, and closing is never over 90 s behind.
Refusals that never end cost 5 to 10 minutes of lag, where they stopped closing.

## Runs can't be wholly unordered

The plan was that a run is over once it has said `last`, or a run that began later has passed it. Two earlier bugs refute that. A dead run from 20 to 25 and a run from 10 to 30 that
ends must end the source if the second was heard later ([clients-11](bugs/ingest.md#clients-11-close-returned-nil-and-the-source-still-held-finality)). If it was heard first, the same requests are a live successor and its predecessor's `last`, and must not.
So the order of hearing still decides between runs that overlap.

Runs that follow each other need no order. Of 2,000 generated histories, each in six orders with repeats, 442 depended on the order. Some had a `last` with no statement in a heartbeat, which nothing can tell from a sender
that goes on, so the generator now puts that in a batch. With the rule that a delayed request undoes no end, 5 were left. Those were a bug that could lose data: a successor that began
at the very time of its predecessor's last flow was ended with it. Now none is left.

A sender that knows that it won't send a `seq` gives it up with an empty batch, and the real batch may still take its place. That ends [feeds-15](bugs/lease-agents.md#feeds-15-probeclose-leaves-the-source-holding-finality-after-an-unreadable-spool-file-or-a-flow-from-the-future) without making a later delivery a conflict.
A flag on `last` would have been plainer, but the batch's header has no flag left.

## What remains a limit

- A run that lies wholly before a dead run's time can't end the source (clients-11). A spool's delayed `last` under a live successor is the same requests in the same order. It would take a run's true start in each request.
- A sender with no `clock`, all of whose predecessor's requests come between two of its own, is the same requests as a crash and a restart. Holding every such source for `silence` would take
  `last` from all senders by hand. Its next request is awaited again, and what came too late meanwhile is in the answers as late.

## A `last` and a slower successor

A successor whose clock is slow looks like a dead run whose request was delayed ([holds-4](bugs/leases.md#holds-4-a-dead-runs-delayed-first-request-made-the-live-runs-last-count-for-nothing)). On two runs with random clocks and any order of arrival, the first seed ended the successor.

| Option | Result |
|---|---|
| Let no `last` end a probe that may have such a run | The source's state then depended on the order of its requests, in 379 generated histories |
| A flag on spooled batches | Only the Go client would set it, and a batch has no flag left |
| **End the source, and let the run hold its own windows for `silence`** | Built. It needs only what the log itself has seen: when the run was heard, and whether a clock of it was in time |
| Await such a run of a lease source | A lease source never expires, so one delayed request would park its scope for good |
| Await it for a minute | A job that reports each few minutes lost its events |
| **Refuse its requests for 3 s** | Built. Only a live sender sends again, so every acknowledged run is alive, and is awaited |

At first the refusal ended only when a request changed the run. A repeated `last` changes nothing once another run has ended the source, and was refused for ever. The refusal now goes by the time alone.

## What testing found

| Fault | Cause | Rule now |
|---|---|---|
| A live probe stayed `ended`, and a batch a minute later was late with no notice. Release 0.4.1 saved it | If just one run had said `clock_slow`, the order of hearing decided, so a spool's `last` passed for the later run. Every request after it then passed for a delayed one | A slow clock only ever makes a run seem earlier, so it counts only for a run at work. A request that goes past the end is not a delayed one |
| Probes that started at a node behind a firewall on its peer port were late with no notice, as in 0.4.1. Histories of cuts, crashes, refusals and restores on simulated nodes found it | Such a node is heard, so it is not silent. It hears nothing, so it reports no lag | A node that control's leader can reach by no way is absent. A detour that works is a way |
| In control's model, an outage of a log let closing pass a stream that had waited for credit, or a probe from beyond a partition | The outage held only what was due, and the earlier hold lapsed under it | An outage takes over the time of the holds for its log's senders. Those of other logs are left out, or they would chain |
| Lowering `outage-pause` did not end a hold for refusals, which stood for 5 more minutes | Its end was fixed at the last refusal | Each report bounds it again |

## The size

The estimate was 700 lines fewer. **It is about 170 more.** A batch's verdict depends on where its log had closed, so 0.4.1's entries must replay by its rules for runs, grace and pauses, and all of those stay.
Only the leader's part could go, and the listing of holds is new.

Two more deletions were weighed, and not made. A suspended machine's wall and monotonic clocks both stand still, so no local check can replace `ConfirmClock` ([moves-5](bugs/api.md#moves-5-a-resumed-machine-still-called-old-data-fresh)).
Standby streams spread the handshakes of a failover ([credit](credit.md#a-standby-stream)). What removing them costs needs a failover of 20,000 TLS probes on separate machines, which was not run.

`BenchmarkApplyBatches`, on a crowded machine in three alternating runs, took 1.7 to 2.4 µs a batch before, and 1.7 to 1.8 after.
