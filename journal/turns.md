# The lease table is partitioned, and long entries take turns

## The problem

Control applies one entry at a time, on every replica. A cut judged every changed address and copied all that stayed. A retirement or a listing's end went through every lease of its source.
With 1.75 million leases no other lease was taken for up to 27 s, and each flow log then got every change at once. A cut's second copy also kept 28% of memory idle, and [berths-6](room-to-end.md) needed that room.

## The rules

1. **Events are partitioned by ranges of addresses,** of up to 8,192 events. Growing, splitting and cutting touch one partition. The ranges follow from the log, and snapshots keep them.
2. **A cut is a cursor** in the replicated state. Each turn takes it through a few partitions, and appends to one segment, which is written once the cut ends.
3. **An entry that goes through the table is a coroutine.** It pauses between partitions after a fixed count of work, and goes on with later entries. Its node waits for the result.
4. **Only what commutes with it is applied meanwhile:** known sources' leases and progress. No time is fixed, so each address ends as it would have at once.
5. **The leader rests after each turn** for as long as that took, and stays within 48 turns of the slowest flow log. So a slower replica keeps up, and a log's list of changes is bounded.
6. **Events that wait for a source don't count against its room,** up to the 30% that they may take.

## Options

| Question | Weighed | Choice |
|---|---|---|
| How to cut | In the background, from a frozen copy. That keeps the second copy, and every address that changed meanwhile must be judged again in one entry | In place, by partition |
| How to partition | By hash, into a fixed number. A partition then grows with the table, and a segment needs a merge of all their runs | By range. Turns append in the archive's order, and a small table is one partition, which replays earlier releases' entries as they were |
| When to split | At the median. Under an even load all partitions then fill in the same request | At a size that a hash of the address varies |
| A segment for each turn | Thirty times the files, and a `whois` of last month would read them all | One that grows. A request that was checked against the archive is refused only if its own partition has been cut since |
| How to end a source | A stored list of steps. Eight operations would each need a form in snapshots, and their results steer what follows | A coroutine, which leaves those rules as straight code. The price is that no snapshot is taken while it is paused |
| Its answer | 503, and let the sender repeat it. But a repeated opening goes through the table again, and so would never be answered | The node waits for its own replica to finish |

## Measured

`go test ./internal/leases/control -run xxx -bench LongestEntry -benchtime 1x`, with 1.75 million leases, once each, on 32 cores at a load of 50 to 100. Times are the thread's CPU.

| The longest entry, and the most that one allocates | Before | After | All entries, before and after |
|---|---|---|---|
| Archiving 3 million revisions | 19.2 s, 6,936 MB | 58 ms, 15 MB | 47.5 and 29.7 s |
| Archiving 3 million acquires and releases | | 75 ms, 5 MB | 9.7 s after |
| Retiring claims | 1.55 s, 170 MB | 38 ms, 2 MB | 1.6 and 1.0 s |
| Retiring acquires | 3.8 s, 423 MB | 36 ms, 6 MB | 3.8 and 1.7 s |
| A listing that leaves out all claims | 27.3 s, 4,559 MB | 167 ms, 21 MB | 27.3 and 26.3 s |
| The same for acquires | 11.8 s, 2,124 MB | 37 ms, 11 MB | 14.0 and 5.8 s |
| A request of 5,000 claims, as the table doubles | | 127 ms, 12 MB | |

The rules were not measured one by one. A profile then put two fifths of the listing's time in looking for doubts on ousted claims, which partitions with no doubt now skip.



## Between regions

`go test ./test/e2e -v -run LeaseRates -lease-rates 700000` has two regions of three processes, 80 ms apart, and sends claims. That is the largest region's share of the fleet's leases.
Each figure is one run, on 32 cores at a load of 60 to 190, so the waits are far longer than a node with its own cores would have. None was made at 1.75 million.

| | Goal | With turns | With the changes below |
|---|---|---|---|
| Another source's longest wait as 700,000 claims are retired | 0.25 s | 0.19 s | |
| CPU for each event as 300 addresses change hands three times a second, in their own region, after 30 and 150 s | Flat | 322 and 594 µs | 216 and 227 µs |
| The same in the follower | Flat | 206 and 183 µs | 205 and 215 µs |
| Listing 700,000: from the last request until the copy is current | | 21 s | 9 to 11 s |
| 3 million events, offered in 30 s and taken in about 60: the copy's greatest lag | 10 s | 87 s | **38 s** |
| Their CPU-seconds, in their own region and in the follower | | 253 and 192 | 205 and 188 |
| Current after a cut of 200 s at 15,000 events a second | 30 s | | **108 s** with 350,000 leases. With 700,000 the run was stopped after 134 s |

- **All claims get checkpoints.** Only copies had them, since an ended claim may have displaced another for good. A checkpoint now keeps the last two that displace, with their later revisions.
- **A backlog's stages overlap.** The follower fetches the next page while it stores the last, and encodes a page's requests at once.

The burst and the cut are still missed. A follower takes about 30,000 events a second there, at 20 µs of each node's CPU. In a profile of the catch-up, cuts took half the exporter's CPU and a sixth of the follower's,
and checking claims against the archive another sixth. No one function stands out: claims' terms are parsed again and again, and entries are decoded by reflection. A page still waits for the one before it to be applied.

A late heartbeat already cost nothing, which `TestLateHeartbeatsCostNothingWhileOtherRepliesCome` holds.

## The budget for parked flows

It was 20 GB whatever the disks. It is now three quarters of what one copy could take, by the fullest disk that leads a flow log and that node's share of the logs. The logs' own files count as free, since parking frees them;
otherwise the flows that wait for a source to be passed over would shrink it just as it is needed. Keeping a share of the whole disk back would leave nothing on one that is shared.
`TestTheParkBudgetFollowsTheDisks` has a source silent for four simulated hours, at a low rate. The manual's size is arithmetic from [11 bytes a flow](parking.md), and no real run has lasted that long.

## What failed

- Counting only the claims that a turn read, and not those that it stored, gave turns of 136 ms with 140,000 leases.
- Rule 6 first forgot a source's own events whenever it was ahead of settling. Its own flood then gave it more room, which `TestACutThatALaggingFlowLogMadeUselessIsMadeAgain` caught.
- A page that was fetched ahead was first kept for the next round. In `TestCopyEndsWithEveryOwnerAndRouteOfItsRegion` it outlived a restore of its region. Now no page outlives its round.
- Noting versions' stints turn by turn lost a rollback, since a version looked unbroken until another partition showed its rival. They are now joined as the cut ends.
- A source could be passed over while its retirement was paused. That then began by one rule and ended by the other, and released its plain leases with no notice. It is now left out until its entry ends.

## Tests

`TestOtherLeasesAreTakenWhileASourceEndsAndIsArchived` leases between the turns, follows the changes as a flow log does, compares owners with the truth, and replays the log through snapshots.
Three planted faults fail it. The lease, control, region and simulation tests were also run with partitions of 4 or 8 events.
On nodes with 600 MiB, 490,000 claims that 0.5.1 had stored were upgraded and then retired, and in another run all left out of a listing. No node died, and another source waited up to 0.08 and 0.48 s.

`TestPromisesHoldAcrossRegions` ran once with these rules, at a load of 140 to 190, and **failed**. While nodes were killed again and again, one region's counts fell a minute behind, so no answer for the fleet was fresh within 3 minutes.
The run then had no closing export, and the checker guessed a region's join a window late, which would explain the wrong owners that it reported. Ten breaches were about outages. The cause of the lag was not found.

## Left

- The source's own requests, new sources, other listings' ends and admin commands wait for a paused entry, with 429. So does settling.
- A listing's end, and a retirement of acquires, still store each lease's end, in room that was [kept for that](room-to-end.md).
- The first entry after the upgrade splits the whole table, and a restore's first tick goes through it. So does each review of leases that a restore has left unverified.
- A few scans of 10 ns an event remain, such as the hourly one for names. One address is never split, however busy.
- Other regions get new leases only after a retirement's ends, which took 47 s for 700,000.
- A request whose entry takes over about 20 s gets 503, and its repeats 429 until that has ended.
