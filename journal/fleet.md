# The simulated fleet and the benchmark's check

## The problem

A benchmark of 50M flows a second needs generators on many machines. They must agree on who holds each of 350,000
addresses at every nanosecond, cost far less than the cluster does, and afterwards say what each window should hold,
for exactly the batches that were acknowledged.

## Ownership is arithmetic

A container sits in a numbered seat, and seats restart in turn. Life n sits in seat n mod S and holds address
n mod (S + H), so a freed address goes to another seat H restarts later, about 3 s. One such ring churns steadily,
and a second one, of 20,000 seats, runs for a minute in every five. Seats are shuffled over services.

The alternative was a table of owners that each generator updates from a seeded event stream. It needs a history per
address, because a batch spans a second and a delayed probe works on older seconds, and it needs a lock or a copy for
each thread. It was not built. With rings, an address at a time is two divisions, the world is immutable, and parts
agree without even sharing a start time.

The price: each redeploy restarts the same 20,000 seats, though onto other addresses; an address is never claimed
twice at once; and routes never change. Those corners are left to the tests of the lease table and of collapse.

## Truth is a linear digest

Counting each of 300,000 kinds of call per window would make a part's result megabytes long. Each kind of call
instead carries the hash of its hop and of its edge or relay, worked out from the fleet's topology. A window's truth
is the sum of those hashes over its flows. A batch's sum is added when it is acknowledged, parts add up, and the same
sum is taken from the cluster's rows.

A digest says that a window is wrong, and not which row. So the check also compares flow totals, and names any edge
that the fleet never makes. `leasemap recompute` is the tool for a row-by-row difference.

A proxy's edge collapses only if the proxy's own hop is in the same window. At low rates, or when batches are given up,
independent draws would break that. So each flow into a proxy is followed by its relay, at the same instant in the same
batch, and every call's true edge is a constant.

The tests compare the digests with `internal/tools/recompute` for seven variants of the load. Seven planted faults, among them
one flow moved between two real edges, must each fail the benchmark's check.

## Cost of a flow

`go test ./internal/tools/fleet -run xx -bench Batch`, on one core of a shared AMD EPYC machine, Kestrel fleet, 250 flows a batch:

| Version | ns a flow | With encoding |
|---|---|---|
| Three passes, addresses returned by value | 149 to 186 | 234 |
| Each large table read in a pass of its own, with no branch; addresses written in place | 51 | 88 |

The guess was that the divisions would cost most. They were under 3% of the first profile. The time went to cache misses that
mispredicted branches kept from overlapping (40%), and to the chain of calls that returned 16-byte addresses (37%).

Sockets and scheduling cost more than the flows. One `simulate` process with 5,000 probes sent 10M flows in 8 s for 9.5
and 9.4 CPU-seconds with 32 threads, and for 4.8 and 4.6 with two, start-up included, on a busy machine. So a generator
limits its own threads. At that cost, 50M flows a second take about 24 cores in batches of 250.

## Waits

Twenty canary flows a second ride in ordinary probes' batches, chosen by hash, so they reach every log. Their schedule is
a function of the plan, so a watcher on another machine knows when each was due. Each comes from an address whose lease
arrives 4 to 90 s later. One flow therefore times both a new edge and a correction.

A second's canaries share a callee, so one small query looks for all twenty. It repeats every 50 ms, which is the
resolution of those two figures, and its cost is inside the measured CPU, on top of the readers' queries.

Finality is timed only while the load runs, because ending the sources makes the last windows final early.

## Other fleets

Release 0.2.0 was tuned on the Kestrel fleet, and fell minutes behind on three others of the same size. A shape for each
would have been tuned for in turn. So their traits are parameters of the one model, and a seed can draw them all.

| Trait | How the truth stays arithmetic |
|---|---|
| Jobs | A further ring, with services of its own. An address rests for a tenth of a life, not for 3 s |
| Strangers | A hash of the flow's time, among 1.4 billion addresses. Their row is always `(unattributed)` |
| Drift | An edge's caller is a hash of the edge and the period. Its row's hash is worked out for each flow |
| New names | The name ends in the life's number, and is hashed for each flow too |

A few generations of edges could have been hashed beforehand and played in a cycle. But then no edge is new after the first lap, and
new edges are what costs. With encoding, a flow takes 69 ns in the Kestrel fleet, 81 with jobs, 84 with strangers and 129 with drift on every
edge (`-bench Batch`). So 5M flows a second of the dearest take 0.3 cores more.

The scheduler kept its events in transit in one list, and went through it five times a second. Jobs put 300,000 there, so it is
now kept by the second of arrival.

## An outage can't be hurried

The plan was to play an hour's outage in two minutes, since flows carry their own times. The cluster then has the same flows,
windows and missing events. But a log makes a block for each step, five a second of the clock, and release 0.2.0's cost was for
each block. A 10-minute outage settled in 3.1 s when played 30 times faster, and in 6.8 s in real time (one run each, 2c577fc, on a busy
machine). So real time is the default, and the report states the speed.

## The search for the worst fleet

Each row is one run of `leasemap bench --close-delay 2s` on a 32-core VM that other work kept overloaded. There the same load's CPU
varied by half from one run to the next, so the ratios are rough, and serve only to rank. Every final window was exact. Waits are p99.

| `--rate 1000000 --duration 130s` | Release | Cores | Over Kestrel's | New edge | Correction | Peak MiB |
|---|---|---|---|---|---|---|
| `kestrel` | 0.2.0 | 0.89 | | 0.6 s | 0.4 s | 658 |
| `jobs`, refusing | 0.2.0 | 2.62 | 2.9 | 69 s | Over 120 s | 901 |
| `strangers` | 0.2.0 | 2.61 | 2.9 | 1.0 s | 7.7 s | 1,011 |
| `churn` | 0.2.0 | 1.88 | 2.1 | 1.3 s | 4.1 s | 1,681 |
| `kestrel` | d3ded67 | 1.43 | | 0.6 s | 0.5 s | 695 |
| `jobs` | d3ded67 | 1.96 | 1.4 | 0.9 s | 4.0 s | 1,009 |
| `strangers` | d3ded67 | 1.39 | 1.0 | 0.7 s | 0.5 s | 702 |
| `churn` | d3ded67 | 2.23 | 1.6 | 0.9 s | 4.7 s | 1,330 |

| `--shape drawn --rate 2000000`, seed | Commit, duration | CPU over Kestrel's | New edge | Correction | Peak MiB | Where the time went |
|---|---|---|---|---|---|---|
| 102, 104, 108, 110, 111, 120 | ea5091e, 60 s | 0.9 to 1.4 | 0.8 s at most | 2.0 s at most | 748 at most | |
| 118 | ea5091e, 60 s | 1.8 | 0.9 s | 1.8 s | 736 | Each correction went through every stranger. 7354ace indexes them |
| 107, 119 | 8620f5e, 115 s | 1.4, 1.2 | 0.8 s | 2.9 s, 3.6 s | 840, 921 | |
| 113 | 8620f5e, 115 s | 1.4 | 0.8 s | 4.2 s | 915 | A burst of leases has one pass read nearly the whole address index |
| 105 | 8620f5e, 115 s | 2.0 | 1.1 s | 4.8 s | 1,146 | Queries, among the ghost hops of 819 proxies |

No named fleet would have shown the last one. A question asked each proxy with a hop to its callee whether that was the proxy's only
backend, in each open window. A window's evidence now lists the proxies that have only one, and a step updates that for the proxies that it touches.
Reading shards fell from 46% of the profile to 22%.

Its waits are not settled. In three later runs the machine was busier still: one stalled with it, and the others had corrections of 13 s and
39 s, the last with refusals. The new list was 1% of that profile, and the nodes got a third of a core each. It needs a quiet machine.

The dearest fleets all have leases that are always very late. Their corrections take 2 to 3 s at the median, at rates far below the full one.

Runs before d3ded67 timed their last corrections behind the closing request, which has up to 90 s of lease events at once. That request
now waits for them. `--scenario corrections` is what measures such a burst.

## Fine points of the shapes

`leasemap bench` and `leasemap simulate` play one model of a fleet, and the benchmark checks every final window against what that fleet really did. Every fleet has 9,000 services on 350,000 containers, about 300,000 edges, a gateway, and a redeploy of 20,000 containers every 5 minutes. `--shape` sets the rest. `--shape drawn --seed N` draws each trait, and the benchmark prints what it drew.

| Trait | `kestrel` | Other shapes | `drawn` |
|---|---|---|---|
| A container lives | 3 hours | `churn`: 5 minutes | 5 minutes to 3 days |
| Jobs | None | `jobs`: 1,000 that live 0.3 s, on 20% of flows | In 2 of 3: lives of 0.3 to 60 s, up to 3,300 starts a second, on up to 20% |
| Jobs with a new service name each | None | | In half: up to 20 a second |
| Leases are late by | 0 to 90 s | `churn`: 85 to 90 s | From under 1 s, to always 85 s or more. In half they come in bursts, up to 30 s apart |
| Skew of flows over edges, as an exponent | 0.9 | `uniform`, `churn`: 0 | 0, or 0.3 to 1.3. A hot key in 1 of 5 |
| A direct edge lasts | For ever | `churn`: 2 minutes | In half: 2 minutes to an hour |
| Strangers: never leased, rarely seen twice | None | `strangers`: on a third of flows, half IPv6 | In half: on up to a third |
| IPv6 | None | `ipv6`: all | In a quarter: 10% to all |
| Networks and outside ranges | None | `clusters`: 8 and 10,000 | In another quarter: up to those |
| Failed flows | None | `clusters`: 2% | Up to 5% |
| Proxies, and flows into them | 46, 1.5% | | Up to 901 and 15% |
| Flows in a batch | 250 | | 200 to 10,000. In 1 of 5, one probe sends a fifth |
| A probe lives | For ever | | In half: 5 minutes to a day. Half of those vanish without `last` |

Corrections reach their full load only once the latest leases arrive, so give a run at least 2 minutes. Probes that vanished are ended as the run ends, so that its windows can be checked. A test pins the flows and leases of `kestrel` and `clusters`, so their figures compare across releases.

`--lease-outage 10m` keeps the lease source down at first, with 290 events a second, and times how long after its return settling is back where it would have been. `--outage-speed 30` shortens the wait. That leaves the same flows, windows and missing events, but in 30 times fewer blocks, so take figures at the default speed.
