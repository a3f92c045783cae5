# held-finality-fills-memory: a few minutes of overload ran every node out of memory

**Found by** [an hour at the Kestrel load](../where-the-fleet-breaks.md#an-hour), on nodes of 4 GiB.

**Showed.** Corrections fell further behind in each redeploy, memory rose, and the kernel killed a node in the 47th minute.

**Cause.** The first guess was a leak that follows redeploys and failed flows. But the heaps at 15 and 30 minutes were alike, and the records have another start:

| From | What happened |
|---|---|
| 1,950 s | The hosts took 3 to 5 of 8 cores from two nodes. Ingest could not keep up, and probes began to keep backlogs |
| 2,040 s | Live flows go first, and a backlog gets an eighth of their bytes. So finality stood still, for the rest of the run |
| Then | Each log kept a checksum for each batch since, and 64 bytes for each gap between them. Windows stayed open, and the judge kept 32 in place of 13 |
| 2,250 s | Memory was short, and all flows were refused. Each time that some was freed, live flows took it, so the backlog that held finality never got in |
| 2,790 s | A snapshot of a log copied its sources and encoded them whole, which took twice their size again. The node was killed |

The lag of corrections was also overstated. It was the time since a pass had last got to its end, though passes that give way reach all blocks in turn.

**Fix.** Only finality frees that memory, and it waits for the oldest batch. So where memory is tight, live flows overtake a backlog that is 30 s old for 30 s at most. Then the log takes backlogs alone, and each live batch joins them after 5 s.
Closing pauses while a log refuses, but now goes on [behind such a backlog](../watermarks.md), as it does on a full disk.
A stream's wait holds windows only from its last backlog's batch on, and one that has drained gets the live credit that it once asked for.
A snapshot encodes one source at a time, and a run gives back the room of its lists once they are short again. The lag is that of the oldest lease that some block lacks.

| Option | Why not |
|---|---|
| A small share for live flows, so that pages go on | Checksums are kept in pages of 32 batches, so one batch in 16 takes as much memory as all |
| Oldest first on every node | With memory to spare, pages and new edges need not wait |
| Only after 3 minutes | It was tried first. The nodes lived, but their memory was already short |
| Closing only 5 to 10 minutes behind a refusal, as on a full disk | That try had it. Each new leader waited again, and finality stood still until the run was stopped after 13 minutes |
| Going by the time in a stream's ask | The second try did. A client raises that only when it lacks no credit, and live credit never came. Finality went on by 2 minutes in 8 |
| Taking the backlog that finality waits for while memory is short, up to the limit | The third try stalled without that, since the log on the fullest node held finality. The fourth had it. Its nodes then lived at their limit, held elections and answered little for 3 minutes, and finality did not move. It was undone |

**Cost.** On such a node, new edges and outages wait for the backlog. `LeasemapIngestRefusing` fires meanwhile. A sender that the cluster has never heard of, and that is refused then and waits over 30 s to try again, may have late flows.

**Test.** `oldest_test.go` and `TestTheReportedLagIsThatOfTheOldestLeaseThatABlockLacks` in `internal/ingest/flowlog`, and `TestAStreamHoldsNoWindowBehindItsBacklogWhileOnlyThoseHaveRoom` in `internal/serve/stream`.

## On one machine

Three nodes had 1.5 GB each, by `ulimit -d`. They shared two cores, then one from 70 s to 400 s, and then three. The machine was busy, and each figure is from one run.

```sh
leasemap bench --shape clusters --witnesses 0.05 --seed 7810 --scale 0.2 --rate 400000 --batch 20 --queries 5 --surge 4 --upset-at 30s --upset-until 330s
```

| Build | Result |
|---|---|
| Before | The nodes all but stopped at 5 minutes, and one exited with a dump of its goroutines in the eighth. The dump's first line was not kept |
| The four tries above | No node died in the 11 to 15 minutes until each was stopped. None had caught up by then, and no window was checked |
| The fix, with 1.9 GB, and both faults ending by 300 s | Finality kept pace from 330 s on, 345 s behind. It was stopped at 400 s for want of disk |

**What is left.** No run has shown a whole recovery from such an overload. The third try had the code as it is now. On its one core corrections fell 3 minutes behind, so nothing could become final before memory was short, and then the slowest log took almost nothing.
