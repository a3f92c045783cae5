# Room for control on a full disk

## The problem

The design and its numbers are from the work that was set aside.

The write-ahead log deleted only its oldest segments. Flows that can't settle pinned those, and with them every tick and heartbeat that was written later, at 4 KiB each.
So control rationed its own writes in four modes, down to stopping its clock. Two kinds of request still used up the reserve ([ops-7](bugs/ops-7.md)), since only their entries could tell whether they mattered.

## Options

| Option | Verdict |
|---|---|
| A second log for control | Two syncs where there was one, and a second mark for peers to remember |
| Cut unneeded segments down to their heads, and keep every label | No new recovery rule, but by arithmetic 1% stays pinned, which is days of heartbeats |
| Delete any segment with no live record | It may hold the record that overwrote an older, pinned one, which a restart would bring back |
| Copy each log's small entries forward | Idle counts still grow for ever, and a restart meets their indexes out of order |
| **Store each group's first needed segment, and then free the rest** | Chosen. To each group that is the deletion of its oldest segments, which recovery already handled |

A flow log needs every entry since its oldest unsettled flow, so it still has to rest. Lease events grow control's snapshots, so they keep their budgets. All else of rationing is gone.

## What went wrong

- With segments of 32 MiB, each election of a flow log would pin another. An exhausted disk now uses segments of 2 MiB.
- That was still 2 MiB an election, so a node that flapped would use up the reserve: 24 pauses of 3 s took about 45 MiB of each disk, and under 1 MiB in 0.4.1. A small segment now ends early, and is cut short,
  where a flow log's entries would share it with others. Copying those entries forward was weighed again, and would leave a hole in their log. The same pauses now take about 3 MiB.
- A small segment was first cut from a spare. For a moment the disk then seemed to have room, the flow logs woke for 30 s, and their counts pinned every segment
  of that time: 30 MiB on real nodes under a flood of heartbeats, though the simulation was level. Small segments now come from free space, and only a watermark's move keeps a log awake.
- A lone full disk that was freed to just over the limit took its backlog at full speed, and had 4 MiB left when it was next looked at. What it takes between two looks now counts against its room.
- The reserve was worked out from segment numbers, which now run on without taking room. It counts bytes.
- Quiet logs were still carried forward, and each copy put the others behind it. In a simulation that wrote 16 MB and lost 28 KB every 7 minutes. An exhausted disk no longer carries. Free room was then level for the last 23 minutes of that run.
- A node that led in its first 30 s did not rest, so a tester's restarts took about 10 MiB of each disk in 90 s. Only a watermark's move now starts that time.

## A full disk beside an empty one

A node that returns empty joins a flow log only with the full node's vote, for which that must take the flows that it has missed ([keepers-2](bugs/keepers-2.md)). It gave those a quarter of its room, since a full log
stopped control. Control now needs only a few segments, so it takes them until its spares are used and 32 MiB are left. If they don't fit in that, the hang remains. The cure would be a vote without the payloads.

## The budgets

Lease events that bring no progress had 90 s and 24 MiB between all sources. That refused the very source that settling waited for: [disks-1](bugs/disks-1.md). Refusing its early events saves nothing, since it must send them before its progress anyway. So the time limit is gone, only new records are charged, and those that settling waits for have 40 MiB of their own.

## Fine points of a full disk

When 256 MiB are left, the node drops settled raw flows and ingest refuses with 429. Leases and questions go on, and
nothing acknowledged is dropped. Status names the node. If another program takes the rest, [the node's writes wait](../docs/formats/wal.md#full-slow-and-failing-disks), and on Btrfs or ZFS it may stop.

Open windows take room too, so they [go on closing](watermarks.md#outages) while a disk is full. For that, ingest still takes the batches
that they wait for: those over a minute older than the newest stored flow, and those of the probes that are furthest behind.

The last 128 MiB are kept for settling and closing, which are what frees the disk. Once a quorum is down to those, no flow is taken.
If settling is also over 3 minutes behind (more with a longer `slack`) and waits for a lease source or an import, probes' heartbeats and descriptions get 429 too, and so does a new import of flows.
New lease events and claims are then limited:

| Sender | Taken |
|---|---|
| A source that is listing | Always |
| One that is over a minute ahead of settling | Never |
| One whose request takes its progress further | Always |
| One that settling waits for, or an import if it waits for nothing else | Up to 40 MiB |
| Any other, such as a job | Up to 16 MiB |

The cluster can stay so for any time, with `stale` answers. It goes on when the source returns or is retired, the import is abandoned, or a disk is grown.
A node that is down to 128 MiB alone falls behind, and catches up from snapshots once its flows have settled.
If another node is away meanwhile, leases go on, but flows and settling may wait for that one's return.
Both limits rise by a sixteenth of the log that unsettled flows hold beyond 1 GiB.
