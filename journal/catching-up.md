# Questions while an outage is corrected

**The problem.** A lease source that is back after an hour brings a million events, and every move changes most of 360 open windows. With 200 questions a second beside that, the cluster did not catch up.

Each row is one run of `leasemap bench --lease-outage 60m --outage-speed 60 --progress stated --close-delay 2s`, on a machine with a load average of 70 to 190. Only large differences mean anything.

| Flows a second | Has | Settled after | New edge, p99 | Peak memory |
|---|---|---|---|---|
| 5,000 | Nothing below | Not in 120 s | 10.6 s | 5.0 GiB |
| 5,000 | 1 to 3 (26c9733) | 46 s | 0.59 s | 1.7 GiB |
| 50,000 | 1 to 3 | Stopped after 2 minutes, with the control log 12 s behind | | 3.2 GiB |
| 50,000 | 1 to 5 (7eea394) | 163 s | 3.3 s; under 2 s from 40 s on | 3.6 GiB |

The guess was that the shards held the memory. Profiles showed these, one behind another:

1. **Each of the join's workers holds every change that a block lacks.** Loading them made counts wait, which started more workers: eleven on one node. A log now runs as many as 1.4 million changes allow, and at least two. Their list is in pages.
2. **Every question rewound and read the whole hour** for its look-back, since each move spoiled the cache. A look-back into over 200,000 open rows a shard is now not rewound, and may lack 10 s of moves. It gives no counts, and confirms nothing.
3. **The index of held windows was built again every 10 s,** and was out of date before it was done: 28% of the CPU. It now waits until they rest.
4. **Opening spills** was nearly half of the CPU. They stay open, within a share of the process's limit.
5. **Questions took the lease table's lock for each window's routes.** The control log takes it for each address of a request, and waited for all of them each time. Cached routes now need no lock.

Two more came from `--shape drawn --seed 105`, with 819 proxies and late leases, on 4-core nodes:

6. **Working out a window's evidence without a move** was 35% of the CPU, and grew as the shards drifted apart. Evidence is immutable, so a move now keeps the version from before it. That lacks later counts too, as a replica does that is a little behind.
7. **Up to 64 questions ran at once,** and Go gave each as much time as a lane of ingest. Short reads now share half of the cores.

## Options that were not built

| Option | Why not |
|---|---|
| Leave open windows out of a look-back | It would hide the proxy that relayed to a dead backend. |
| Index only the pairs that a shard has confirmed | A pair may be confirmed in one shard and last seen in another. |
| Several spills in one file | One live spill would keep a whole file's dead ones on disk. |
| Follow proxies on the newest evidence, whatever the cut | A caller could be unresolved when the edges are read, and followed when the possible callers are, and so be in neither list. |

## Left open

- The first question about each service in 10 s still reads a block of each held window. At 50,000 flows a second that was a third of the CPU.
- A node that leads two logs has twice the workers. Memory follows the outage's lease events, at about 150 bytes each for each worker, beside the lease table's own.
