# Parking the flows in doubt

## The problem

Once a [silent source holds only its scope](scopes.md), the flows there must wait somewhere for hours or days. The write-ahead log takes over 20 bytes a flow, and frees
only whole segments, so one parked flow in each would keep them all. The shards would hold every open window, and each of those costs memory and reading time.

## The design

Control keeps two pairs of watermarks. The inner ones go on without the source, so correcting, freeing, closing and sealing run as they always did. The published ones stop at
the oldest doubt. Three things are new:

| Piece | Invariant |
|---|---|
| A ledger in each flow log, of ordinary batches with the rows that they were counted in | The shards' parked rows are exactly the ledger's rows. A return takes those off and counts the batches again, in one step |
| Shelves in the shards | Only the main shelf is sealed, and a row on the parked one confirms nothing |
| Drafts in history | A window is published as final only once its minute has been sealed again from its rows |

Parking only needs to know which records are in doubt, so flows, witnesses and requests take one path.

## Measured

Three nodes on one busy machine, at 100,000 flows a second, with one source of 15 silent for 14 minutes:

| | |
|---|---|
| Parked | 14.5% of the flows. No batch was refused, and all 97 windows ended exact |
| New edges | 0.47 s at p99, and 0.44 s during the return |
| From the return until all had settled | 9.4 s |
| Memory | Flat at 1.1 GiB during the silence, with a peak of 1.5 GiB on return |
| Whole data directories | Grew by 19.9 bytes a copy for each parked flow. That includes history, whose drafts don't shrink with the rate |

Then `bench --rate 500000 --schedulers 15 --silent 1 --lease-outage 30m --duration 10m --disk-budget 134217728`, once, with six redeploys in the silence. The rate is a
tenth of Kestrel's, since the disk had 50 GB free. The machine's load was 30 to 90 on 32 cores, and up to 300 in the last 10 minutes.

| | |
|---|---|
| Parked | 14.7% of the flows. All 241 windows ended exact |
| Refusals | **6,786 of 4.8 million batches,** each retried and taken. The report does not date them. Other programs filled the disk about 6 minutes after the return, which is when the waits were worst, and is the likely cause |
| New edges | 0.70 s at p99, 0.99 s from the return on, and 4.8 s at worst |
| New callers of live sources | Confirmed in 107 s at the median, and 185 s at worst |
| From the return until all had settled | 119 s |
| Memory, at 10 and 30 minutes | 1,270 and 1,273 MiB, with a peak of 1,617 on return |
| Whole data directories, between those times | Grew by 13.7 bytes a copy for each parked flow |

Every edge through the gateway stayed unconfirmed, since the silent source had leased some of its addresses.

A second run had room on the disk, and a raised priority, at loads of up to 450. It refused no batch, and all 241 windows were exact. It parked 12.9% of the flows at 13.6 bytes a copy.
New edges took 0.81 s at p99, and 0.49 s from the return on. New callers were confirmed within 187 s, memory went from 1,249 to 1,252 MiB, and all had settled 55 s after the return.

The ledger alone took 10.9 bytes a flow in a run at 500,000 flows a second, and 7.5 in a test with few addresses.

### At the Kestrel load

Three runs of 2d5ac890 on a 32-core AMD EPYC VM that ran nothing else, with 4 cores for each node. To fit 80 GB of disk and a short run, the silence lasts 4 minutes and not 30,
the source is passed over after 45 s and not 3 minutes, sources state their progress, and few raw flows are kept:

```sh
leasemap bench --rate 5000000 --pin 4 --schedulers 15 --silent 1 --lease-outage 4m --duration 3m \
  --pass-over 45s --progress stated --disk-budget 268435456
```

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Seconds that the VM's cores waited for its host | 2,000 | 46 | 35 |
| Final windows, all exact | 43 | 43 | 44 |
| Refusals; retries | 0; 18,270 | 0; 0 | 0; 0 |
| New edges at p99; at worst | **2.64 s**; 14.2 s | 0.99 s; 1.50 s | 1.02 s; 1.42 s |
| The same from the return on | 0.74 s; 0.91 s | 0.76 s; 1.24 s | 0.74 s; 0.93 s |
| New callers elsewhere confirmed, at worst | 89 s | 53 s | 55 s |
| Corrections at p99; at worst | 36.6 s; 68.9 s | 6.1 s; 23.6 s | 4.7 s; 24.8 s |
| Queries at p99 | 156 ms | 51 ms | 57 ms |
| From the return until all had settled | 21.9 s | 18.5 s | 17.6 s |
| Flows parked | 16.8% | 15.2% | 15.0% |
| Disk growth from minute 2 to 4, in bytes a copy for each parked flow | -48.9 | 14.8 | 9.7 |
| Largest RSS at minutes 2 and 4; peak, in MiB | 1,628, 1,599; 1,894 | 1,219, 1,433; 1,953 | 1,357, 1,708; 1,913 |
| Cores used, of 12 | 4.41 | 3.54 | 3.66 |

Run 1 missed the 2 s for new edges, on a host that starved the VM. At these paces a silence of 30 minutes would settle in under 3, if the cost is linear, which was not tried.
**The runs show neither 14 bytes a flow nor flat memory.** Each node holds gigabytes of raw flows, whose swings hide two minutes of the ledger's growth. Memory rose during
the silence in two runs, and node 0's fell to 1.1 GiB after the return in all three. Both need a longer silence.

In the 30 s after the return node 0 used 1.6 to 1.9 cores. Attributing flows took 17 to 18% of that, applying log entries as much, and the shards' reads 8 to 10%.

## Rejected

| Option | Why not |
|---|---|
| Leave the windows unsealed, and spill them | A day is 8,640 windows that each question reads one by one, and that every snapshot carries |
| Parked rows inside drafts, with signed amendments | Every reader and roll-up would have to handle negative rows |
| Replace whole windows on return | A source could not come back for a part of its silence, nor one of two |
| A ledger for each set of sources | The sets grow with the square of the sources. A segment that is still partly in doubt is parked again instead |
| Park as a flow is first counted | Replicas would need the doubts of old positions. The leader parks as it fixes a block, and logs the result |
| Rebuild a minute's rows from its file | A file has collapsed paths, and only unmatched witnesses |
| Pass over no source while any disk is short | One short node would stop settling for all. Only exhausted disks stop it |

## What was wrong at first

- A caller of a proxy whose only hop onward was parked showed as unresolved, and confirmed. A path is now in doubt as soon as it reaches such a middlebox, even if that hop has no callee yet.
- A flow that was added to a sealed window counted as parked at any middlebox, even one that only a live source's routes decide. `TestAFlowForAWindowWithParkedOnesIsNotLate` failed on that once other changes had shifted its random draws. Only a proxy that is followed by its hops, or a silent source's middlebox, is now in doubt there.
- A proxy's backends and habits were cached by their stretch of files alone, as those never used to change. So a final answer could lack a backend whose hops had been parked, for as long as anybody kept asking.
  The fault test found it, as 17 of 19 nodes left one target out. Such keys now hold where the drafts start.
- A shard whose last drafted minutes were empty sealed its next minute before folding the returned rows in, and lost them. The fault test found it on a new shard.
- With full disks the inner fixed time kept moving, so the flow logs never rested, and used up the reserve.
- Parking waited for as much free room as ingest does, so a disk that had filled first was never freed.
- Disks that held under 3 minutes of raw flows filled before anybody was passed over, and then there was no room to park, so one source with one address stopped all ingest for good.
  On three 1 GB disks at 200,000 flows a second, that came after 150 s. Now a quiet source is passed over early once the disks would last under 90 s. Being early costs nothing but the parking.
  The same run then had 226 refusals, each retried at once, and took every flow. It can't be earlier than the other sources have settled, which there was 100 s behind.

## Limits

- A parked row does not say which source it waits for.
- Once its minute is a draft, a parked flow into a proxy is followed by the proxy's habits, until it returns.
- The published watermarks wait for the source even after `unattribute` has given up its flows.
- A backup names no batches. So after a restore, a flow for one of its windows is late, even if that window waits for parked ones.
- An edge with parked flows gets no label of likely real or likely ghost.
