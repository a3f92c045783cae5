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

## Fine points of names and readiness

A cluster holds up to 4,194,303 service names at a time, which with 30 days of retention is 1.5 new ones a second. `leasemap status` gives the number.

A name is freed 2 to 4 hours after its last lease and route have left retention. A lease that was never ended and a route that was never removed keep their names. A name that comes back later is a new service: it has no role and is not unready. The names of lease sources, and ports whose routes were removed, are freed in the same way.

At the limit, a request with a new name is refused with 400, and lowering `retention` makes room within seconds. While names are being freed the answer is 429. That includes a cluster that release 0.2.0 filled, or one restored from its backup, which first reads its lease archive once.

### Services with no ready workloads

The events `unready` and `ready` say that a service has no ready workloads, or has some again. They change no owner, and are never too late.

A service counts as unready when every source that has spoken of it says so, and no other source holds a lease for it. At one instant `ready` wins, and retiring a source ends its say. For a time more than a few minutes before `final_before`, the check for other sources' leases sees only those that still hold.
