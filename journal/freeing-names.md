# Using names' ids again, one epoch later

## The problem

A hop's key has 22 bits for each service. At 20 new names a second, release 0.2.0 refused every lease
request after 58 hours, whatever the retention, and a restore kept the cap. Ids are in steps, shards
and history files, which are never rewritten.

## Options

| Option | Verdict |
|---|---|
| Wider ids, never used again | Keys outgrow 64 bits on the path of every flow, and every stored format changes. |
| A dictionary in each history file | Files can't be summed by key, and live windows still need ids. |
| Give an id again once its name has left retention | Chosen. Only this was built. |

Old rows are then no danger, since nobody asks about them. The danger is a node that trails the control
log: it has the old name, and a shard has rows of the new one. Or the shard trails, and has a ghost of
the old name in a window that is still kept.

| What shows that they agree | Verdict |
|---|---|
| A wait by the clock | A clock that is set back gives a wrong name. |
| A wait of so many log entries | Few make a busy log's nodes partial for a moment's lag, and many make recovery from the cap take hours. |
| Every node confirms | One that is down stops all freeing. |
| An epoch in each step and question | Chosen. An id is nameless for a whole epoch, so neighbouring epochs agree, and no node that is keeping up is turned away. |

## Stores that are full already

They don't say until when each name was used. Taking all names as used until the upgrade can't work:
no lease gets in, so nothing becomes final, and retention never moves. So the leader reads the archive
once and logs the result, by the leases' own ends, since one file of a fast replay can span all history.

A cluster of 0.2.0 with `--retention 6h` was filled to the cap at 20 names a second of event time.
After the upgrade it took the refused request in 4.4 s, and restored from its backup in 6.7 s, each in
one run on a shared machine. All three nodes' edges were then exact, and 636,000 names were left.

## Wrong guesses

- Files went only in runs of 144 cuts, and cuts came 30 s apart. So a fast replay, or a quiet cluster,
  kept its archive for many times the retention. Cuts now follow event time too, and files that span
  over 12 hours are not merged.
- Freeing names was not enough. The first 90-day run had a heap of 1.4 GiB on day 45, and slowed by
  half, because sealing and questions made arrays as long as the highest id.
- A route's removal, and a service's last `unready`, were kept for ever, and each kept a name.

## Checks

A simulated cluster plays jobs whose ids are used again, through partitions, old disks and changes of
retention, and asks from copies of the table that have stopped following. Five faults were planted in
the epochs, the grace and the backpressure, and each failed a test.

## Replays and age

Each is one run, with three nodes on one machine. All history within retention equalled the truth at each stop.

`leasemap bench replay --rest 0s` plays 7 days of 108,000 pods that are replaced hourly: 36M lease events, one request at a time,
and 18M flows. On a quiet 8-core VM at a6861fc it ran at **1,441 times real speed**, in 1 GiB, which misses the target of 2,000. With
`--requests 4` it ran at 2,271 times, in 1.2 GiB.

`leasemap bench replay --pods 600 --life 10m --new-names --days 31,60,90 --rest 65s --restart --seed 2` plays 90 days with 30 of
retention, a new name each second, and 100 probes that are all replaced daily. It ran at 6748f2e on a busy VM. Sizes are one node's, after the rest. No node passed 1 GiB.

| Day | Names | Probes listed | Heap | Snapshots | History and lease files | Log | Restart after a kill |
|---|---|---|---|---|---|---|---|
| 31 | 2.60M | 3,100 | 186 MiB | 57 MiB | 136 MiB | 320 MiB | 5.9 s |
| 60 | 2.68M | 3,100 | 208 MiB | 49 MiB | 136 MiB | 320 MiB | 1.8 s |
| 90 | 2.68M | 3,100 | 203 MiB | 49 MiB | 136 MiB | 320 MiB | 1.0 s |

Both use a `silence` of 10 s and a `disk-budget` of 128 MiB. CPU time did not stay flat: 857 s for days 32 to 60, and 1,107 s for the next 30.
