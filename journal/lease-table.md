# The lease table: an append-only array, and an archive that Apply never reads

## The problem

Every node keeps the owner of 350,000 addresses by event time and by log position. The
table shares a heap with the join, is read on the join's path, and is snapshotted while
requests go on. At 300 events a second, 30 days are 780M events, so most must be on
disk. Yet a repeat of any of them must get its first verdict, and a new event older than
the horizon must not revive an address whose later tenants were archived.

## Memory

Events sit in one array in log order, 64 pointer-free bytes each, chained by address.
Workload names sit in one byte array. Two open-addressing tables of 4-byte references find
an address's newest event and an event's first copy. Nothing is changed in place, so a
snapshot is a copy of two slice headers and `Changes` is a binary search. Owners are
worked out on each read; nothing derived is stored, so nothing can go stale.

A map of per-address slices was not built: it would give the collector a pointer for each
address to follow, and a snapshot would have to copy it under the lock.

The price is that archiving builds a new array, inside Apply. Readers are not held up, but
the control log is. The first version inserted each event again with key comparisons.
Keeping a hash in the event's padding and inserting without comparisons halved the time.

`go test -bench Table ./internal/leases/lease`, 4 threads of a shared AMD EPYC VM, with 50,000
superseded leases beside the live ones. The slow rows are means of 1 to 12 runs.

| | 350,000 addresses | 3.5M |
|---|---|---|
| Heap | 51 MB | 393 MB |
| Timeline, scattered addresses, no allocation | 0.42 µs | 0.45 µs |
| Apply 50,000 new events, 512 to a hold of the lock | 86 ms | 101 ms |
| Archive, first version | 150 ms | 1,580 ms |
| Archive, now (once in 3 minutes) | 63 ms | 740 ms |
| Write a snapshot | 11 ms, 17 MB | 110 ms, 145 MB |
| Restore | 0.19 s | 3.2 s |
| Whois from one file, on a disk in memory | 90 µs | 88 µs |

Eight simulated hours of 400 events a second on 350,000 addresses (`-bench Steady`) left the
heap at 71.6 MB after both the first hour and the last, just after a cut, with 3 files.

Past 3.5M addresses the cut
would near the 2 s that counts as an outage; splitting the store by address is the remedy.

## Old events

| Option | Verdict |
|---|---|
| Apply reads the archive | One damaged file stops that replica, since Apply can't wait for a repair. A resent listing of old events stalls the watermarks on every node. |
| Keep a hash of each event in memory | 6 GB for 30 days at 8 bytes each, and it still doesn't say whether an old acquire was superseded. |
| The proposer reads the archive and logs what it found | Chosen. |

The entry names the count of cuts that the proposer saw. If a cut comes in between and the
request depends on the archive, it gets 429. An old acquire that the archive ends is stored
with an `ended` mark, so memory alone is right from the horizon on. A cut must set the same
mark on too-late acquires that stay behind; without that, the model test fails.

Cuts are replicated state, and files are local. A file's name gives its cuts, so a replica
can be repaired from any other. They merge at their own pace, so repair also accepts the
merged file, and retention drops a smaller file only when no replica can still need it.

Routes stay in memory for the whole retention: a lagging shard must collapse an old window
without a chance of error. A sender that restated every route each minute with new times
would make that large.

## The archive's size

Every node keeps all of the retention, and a full disk stops ingest. Version 1 compressed
whole records, and took 15 bytes an event in a small file with the benchmark's names. That
was too hopeful: `-bench FileSize` makes what a merged file holds, with random names and times.
Version 2 keeps columns, rises of time, and a workload's name once for its acquire and release.

| Bytes an event | Version 1 | Version 2 | 30 days at 300 a second |
|---|---|---|---|
| Names that start with the service's, times in nanoseconds | 18.3 | 12.2 | 14.2 GB to 9.5 GB |
| The same, whole seconds | 17.2 | 8.3 | 13.3 GB to 6.4 GB |
| Random ids of 128 bits, nanoseconds | 21.9 | 15.7 | 17.0 GB to 12.2 GB |
| The same, whole seconds | 21.0 | 11.8 | 16.4 GB to 9.2 GB |
| One acquire an address, as in `-bench Table` | 15.3 | 14.2 | |

The first try made the ids larger, at 24.6: by default the compressor stores a block with no
matches as it is. Its best level gained nothing, and blocks four times as large 2 to 7%. The ids
alone are 8 bytes an event, so no format does much better. The price is a lookup in one file of
270 µs where it was 100 µs, each measured once on a shared machine.

A budget in bytes was not built. History's files can go on one replica's say, but the archive
decides verdicts and attributes late batches. So the log would have to record the cut, old flows
would have to be refused while their windows are still shown, and a file could go only when no
flow log has a late batch left that needs it. It would also have to be off by default, or an
upgrade would delete leases.

## Checks

Seeded tests compare owners, reasons, verdicts, routes and changes with a plain list and the
rules, through cuts, merges and power cuts. Eight faults were planted in the
table, such as a lost `ended` mark and a stale route cache, and each failed a test.

On three simulated nodes with real replication, a replay of old leases goes through crashes,
emptied disks and flipped bits in archive files. Every node then has the whole history, and
gives repeats their first verdict. 100 seeds passed; the suite runs 3.
