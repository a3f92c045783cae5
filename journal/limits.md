# Keeping within memory and files

## Problem

With 800 MB of data allowed (`ulimit -d`), the nodes of release 0.3.0 died as leases returned after 50 s. With 4,096 files
allowed, 12,000 idle HTTP connections shut out new probes and `/livez`, since only idle streams were ever ended.

## Memory

Each row adds one change, on `bench --rate 1000000 --lease-outage 50s` with that limit, built with cgo, on a shared 32-core VM. One run each.

| Change | Result |
|---|---|
| None | Died in `pthread_create`. Each thread's stack is 8 MiB of "data", and a node had 20 to 30 |
| Go's memory limit at seven eighths of what is left, and stacks of 512 KiB | Died as the leases returned. Under the same soft limit and no `ulimit`, a node had 555 MiB resident, and its mappings grew by 150 MiB more than its resident memory did |
| The limit at three quarters, and refusal at seven eighths of that (97d9ed3) | Lived through the return, and died 65 s later, while it refused |
| `GODEBUG=harddecommit=1`; smaller caches; one worker (fa82d57) | What is mapped now follows what is resident. Died after 115 s. The judge of ghosts had grown to 112 MB, and the burst after a refusal took 110 MB more to count |
| The judge gives way first; the bounds on uncounted flows shrink too (6d7eeec) | 180 s with no refusal, 509 MiB resident at most, exact. At 3M flows a second: 442 refusals, exact |

The wrong guess was that garbage was the cause, so that a soft limit would do. A limit on data counts mappings, and Go keeps what it
has given back mapped and writable. Holes between large tables came to a third of the heap. Taking them off the soft limit was
not built: a lower limit gives back more, which would lower it again. The runtime's documents call `harddecommit` a debugging aid. It is
used only under a `ulimit` on memory, where the alternative is to waste a third. A cgroup counts resident pages and needs none of this.

The fault test's `memory-cap` is harder: all 350,000 leases are late, and half of the fleet brings a backlog.

| Change | Settling caught up after |
|---|---|
| No limit | 6.8 s |
| One worker | Over 30 s, twice, which fails. Corrections had a tenth of its time |
| Two workers | 19 s. One node then refused for another minute, since its idle workers kept 240 MB of buffers |
| Workers start afresh while memory is short (a49f1cf) | 12.7 s, and healthy as the load ended |
| The same, while the machine had twice as much work as cores | Just over 30 s, which fails |
| While memory is tight, backlogs wait for corrections, and no block is read again for labels | 14.1 s, beside 14.6 s without, on a quieter machine. In the worst 5 s a node collected 9 to 16 times instead of 16 to 64, and collection took 1.2 to 2.9 of the profiled CPU-seconds instead of 2.9 to 6.0 |
| The same (67303b7), with the leases returning as a window closes, as in the run that failed | 22.1 s and 21.1 s. The margin is small, and the work is bound by the CPU |
| The same (294a680), beside two other fault runs on 14 cores | 44 s, which fails. Corrections queued while all three nodes were short of memory |

On six busy cores that commit did worse: nodes ran out of memory in both of two runs. Heap profiles showed 500 MB live, so the margin had been luck.
The next rows are from VMs, where the nodes, three simulators and the checker share the cores.

| Change | 8 cores | 5 cores |
|---|---|---|
| None (79bab2c) | Refused flows for 15 s | 29.3 s |
| One worker where two don't fit. A table keeps only wide addresses beside its slots: the old tables that indexes held had been 60 MB | 28.1, 21.0 and over 30 s | Over 30 s, three times |
| A block that is judged whole lists no suspects, which was 42% of a pass. Raft's caches shrink with the memory | 14.3, 25.7, 27.7 s | Over 30 s |
| Backlogs wait for a lone worker's corrections | 9.6, 19.7, 24.0 s | Over 30 s, twice |

No node crashed in the 20 runs with one worker. On five cores the run is bound by the CPU: the leases alone take 15 to 25 s to leave their sender.
Runs that took under 7 s are left out. In those the windows settled before the fleet's lease source first spoke, so they show nothing; the 6.8 s above may be one.
Most other runs had part of that luck. The test now declares that source first (faa4b13). It then took 27.6 s on 8 cores, and on 5 it took 29.9 s once and over 30 s once.
Half of the time goes by before the last lease is in. The rest is one pass over all flows, at about 430 ns each, with the misses of the address's history prefetched (81dc986).

Under `ulimit -v` of 2.2 GB, the final check killed two nodes: a whole graph's answer is one block of 72 MB, and fitted no hole. Such
a limit now leaves a third for holes, a small node builds one heavy answer at a time, and none while it is short (553dce0). That run then passed.

Not covered: no run was under a cgroup's limit, which `automemlimit` reads. Flows are refused only by a node's own logs, so
one that leads none is protected by collection, its smaller bounds and its refusal of heavy questions alone. An answer's size is not
known beforehand, so one that is larger than the spare fifth can still kill a node.

## Connections

| Option | Judgement |
|---|---|
| End the connection that has been silent for longest | Not built. A flood is always newer than a probe's last batch |
| Spare a connection for its first 250 ms | Not built. The flood then waits in the kernel's queue, ahead of the health check |
| Three lines (idle, in a request, resting stream); end the first of the longest | Kept. A flood evicts its own kind, and streams at work are in no line, so a batch takes no lock |

With 12,000 idle connections that each come back a second after they are dropped, a new connection got through `/livez` and had
its credit in 0.14 s at worst. On 0.3.0 nearly all were closed at once, and new edges took 13 s.

## Fine points of memory

A node learns its memory limit from its cgroup, from `ulimit -d` and `ulimit -v`, or else from the machine. It keeps its data within
four fifths of that, less what a `ulimit` counts of the program itself, and logs the figure at start as `memory_bytes`.
`GOMEMLIMIT` replaces that figure, and `GOGC` the node's own pacing of garbage collection.

| When | The node |
|---|---|
| The figure is under 3 GiB | Has smaller caches and queues and fewer workers, in proportion |
| Live data takes three quarters of it | Stops labelling edges `likely` for 5 minutes, if it leads control or its copy of the labels is over 4 MiB. Backlogs of flows wait for corrections. Once they have held windows open for a minute, [live flows wait for them](bugs/held-finality-fills-memory.md) |
| Live data takes seven eighths | Refuses flows for the logs that it leads, as with a full disk, and [heavy questions](../docs/api.md#limits). Leases and other questions go on |
| A file of history has too many different pairs to be built in what is free, at up to 400 bytes each | Answers from its parts, and tries again each minute. Later history stays unpacked too, and takes more disk |
| Its [connections](../docs/api.md#limits) reach their bound | Ends an idle one for each new one, so `/livez` always answers |

`leasemap status` names each of the last four, and senders that take credit and send nothing, or stop in the middle of a batch.
A node whose lease table and open windows alone take seven eighths refuses until it has more memory. Under a `ulimit` on memory
a node runs itself again at start, in the same process, with settings that map less.

## Fine points of what a request may cost

| What | Bound | Beyond it |
|---|---|---|
| One request | 100,000 flows, 50,000 events, no longer list of any kind, 10,000 members in an object, 32 MiB before and after gzip | 413 |
| Bodies in flight on a node | 136 MiB of flows and 68 MiB of leases, of which bodies over 4 MiB may take 128 and 64. The first 4 KiB of each is free, so this limit keeps no heartbeat out | 429 |
| A body's pace | No gap of 5 s, and 100 kB/s after the first 5 s. If another needs its memory, no gap of half a second more than twice its longest so far | 429 |
| Lease events that [wait in memory](lease-backpressure.md#fine-points-of-refusing-events) | 8 million, but none is refused that settling waits for | 429 |
| All leases, routes and readiness [in memory](../docs/operating.md#room-for-leases) | 30% of a node's memory for data. For those that settling waits for, 70% with the room to end them | 429 |
| [Service names](freeing-names.md#fine-points-of-names-and-readiness) within retention | 4,194,303 | 400 |
| One lease request, with the archived copies that other sources sent of its events | 48 MiB | 413 |
| All probes' machines, at about 300 bytes each and 90 for each range | A twelfth of a node's memory for data | 429 for a new or larger one |
| Probes' queries that wait on a node's streams | 24 MiB, or 18 for a stream that has one waiting | `overloaded` |
| Headers | 16 KiB, within 5 s | 431, or the connection is closed |
| TLS handshakes | They take turns on half the cores, and each waits up to 1.5 s | The connection is closed |
| Connections to a node, streams apart | 32,768 | The oldest idle one is closed, or the oldest request if most are busy |
| Connections to a node, streams included | Its limit of open files, less 1,024 and an eighth of the rest (at most 8,192) | The same, or the oldest idle stream if there are more of those. Streams that send batches may take 15 in 16; a further one is refused |
| Blast radii, what is failing, and a service's callees, series and changes | Each of the three kinds has its own share of the cores, and 1,024 wait up to 2 s. Every other turn goes to the one that most clients wait for | The last answer to that question, marked `stale` once it is, for up to 2 minutes; or else 429 |
| Heavy questions: `path`, no end that is one service, or a range over an hour | One for every four cores, at most 4, which rests up to half the time while others wait; 32 more wait up to 2 s. Every other turn goes to the one that most clients wait for | 429 |
| The rows that questions about flows read, whatever their `limit` | What fits in seven eighths of the node's [memory](../docs/operating.md#memory-and-open-files), at about 450 bytes each and 600 more for each that is listed. A question may always have 20,000 | 429 |
| Such a question's time | 18 s. It also stops once all who asked it have left, except for readings that other questions share or that another node does. One that closes within 250 ms may only have shut its sending side, and counts as waiting | 503 |
| One network's holders in `whois/history` | 100,000 | 400 |
| `explain` and `sources` | 2 at once; 8 more wait | 429 |
| Other questions | 64 at once; 1,024 more wait | 429 |
| Large batches that are still arriving on streams | 128 MiB | The stream of the one that has stood still for longest is closed |
| Answers that clients have yet to read | 256 MiB; each must be read within 10 s and a second for each MB | 429, or the connection is closed |

The bounds on bodies, batches, lease events, connections, heavy questions and answers shrink on a node with [under 4 GiB](../docs/operating.md#memory-and-open-files).

Identical questions wait as one, and those that are costly share one answer for 200 ms. In a range with over 100,000 flows, possible callers may be up to 2 s old, and unfiltered changes and a blast radius's deeper levels up to 1 s. `as_of` and `stale` allow for both. Large answers to other machines are compressed if the client accepts gzip.
