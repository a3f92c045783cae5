# Flows, witnesses and requests share one path

## The problem

A call that crosses machines is counted by one probe, and the others discarded it. If that one probe never saw the call, it was hidden:
behind a balancer that keeps the caller's address (probe-8), behind a bridge that resets it (packets-1), or while the probe was stopping (old-15).
UDP had the opposite fault. Every flow had a direction, so the probe guessed one (agents-5, agents-9, wires-11).

The records lacked two facts: "I saw this and am not counting it", and "I don't know who called". Access logs will need a third kind of record,
so the formats changed once for all of them.

## Where the kind goes

These options were judged by reading the code. Only the last was built.

| Option | Verdict |
|---|---|
| More measures in `hop.Count` | A row of plain flows would grow from 24 bytes to 48, and a row with no flows means "absent" all through the shard. A request has three parties, which no measure holds |
| The top bits of `hop.Key` | This was the first plan, since piles, moves and snapshots would not have changed. But three bits cut the names from 4 million to 524,288, and existing data may have more |
| **A kind of `hop.Delta`,** with its own list of piles | Plain flows keep their rows and their code. A request's middlebox goes in the delta's header, and in history the kind is part of the path |

In a batch the kinds are marks, so a probe keeps one stream and one statement of progress. The header counts the marked records, so that
replicas keep them out of the totals without decoding. Requests have eleven more columns, and so have batches of their own.

## The rule for matching

The first design matched a witness with flows of its window and of both neighbours, since two probes sample a connection at different times.
That breaks finality: a window is final before the next one is, so its possible callers could still change. The rule has two steps instead.

1. A shard drops a witness if the same window has a flow on its hop. All kinds of a hop share a home, so this needs no other shard. History keeps only the rest.
2. An answer drops what is left if its own range has a flow of that pair by the same first middlebox.

A witness whose flow lies just outside the range is then listed as possible. That is true, since packets were seen in the range. It gets no warning unless the answer has no other caller.

Behind a masquerade the far probe witnesses the machine, which no flow names, so step 2 can't help. The masquerading probe sends a *translated* witness for each window in which
the other may sample the call. A failed witness needs a failed flow, or a firewall's resets would vanish among the pair's good calls.

An undirected flow is counted on its hop and on the reverse one, and each direction is matched by itself. Letting a flow match both would hide
the call that looks like a reply, which is agents-9. The first version reversed the finished hop, which has no source port, so a gateway was followed only when it was the destination.
The decoder now mirrors the record itself, and nothing after it knows of directions.

Moves of witnesses are not rewound to an answer's cut, as those of flows are. They are in no total, so the worst case seemed to be that a possible caller changes a moment before the edges do. That was wrong, and they now are; see [census-2](bugs/census-2.md).
Requests will have totals, and will need that.

## What can't be known

Matching is by service. If a probe counts some calls of a pair and others are hidden, the caller is named and the count is short. Telling that apart would take a join
by connection across flow logs, which is a shuffle of every record. The check of the probes' ranges covers the usual cause instead. For the same reason,
a machine's own hidden call is matched by the translated witness of its guest's call to the same service.

A late witness is matched only by late records, because history has dropped the translated ones. It can then name a masquerading machine as a possible caller.

## Cost

Each pair ran side by side for 80 s, on three nodes, with 200 questions a second, on a 32-core machine that other work kept overloaded.
The command is `leasemap bench --rate 250000 --duration 80s --witnesses SHARE`. Every run's final windows were exact.

| Load | Share of flows witnessed | Cores without | Cores with | Rise |
|---|---|---|---|---|
| 1,000 probes, prompt leases | 0.25 | 1.57 | 1.64 | 4% |
| 1,000 probes, leases up to 90 s late | 0.25 | 1.44 | 1.52 | 6% |
| The same | 1 | 1.53 | 1.77 | 16% |
| 20,000 probes, 240,000 flows a second, prompt leases | 0.25 | 2.14 | 2.21 | 3% |

A witness takes as much of the log as a flow: 16.2 bytes a flow became 19.8 at a share of 0.25, and 30.9 at 1. Peak memory rose by 6 to 16%, and by 40%.

Fixed costs are most of the CPU at this rate, so these shares are too low for the full load, which was not run. There a witness should be taken to cost what a flow does. That is why
a busy probe repeats a witness only once a minute: 3,510 callers a minute are 23% of a machine's 250 calls a second.

Plain flows cost what they did. In three side-by-side runs of `BenchmarkCount`, 0.4.1's best was 73, 109 and 75 ns a flow, and the new code's 66, 105 and 69.
A shard that has had no witness since a question's range began skips the second read.

## Test

`TestEveryKindOfRecordEndsAsRecomputed` plays generated histories on a simulated cluster, with late leases and power cuts, and compares windows, ranges and a roll-up
with `recompute`. It failed for each of three planted faults: ignoring a witness's failure, moving only flows, and ignoring translated witnesses.

## Fine points of matching witnesses

A witness is dropped if its window has a flow on the same hop, or a *translated* witness, which is a counted call as it looked after source NAT. No good record cancels a failed one, and nothing cancels an undirected one, since nobody counts that traffic. The rest are followed through middleboxes as flows are. One that ends at a [front](../docs/answers.md#calls-rejected-in-front-of-a-service) is also a possible call to its targets, except in the list of all edges.
An answer lists a witness unless its range has a flow between the same services, by the same first middlebox. Only a failed flow accounts for a failed witness, so a pair
can have both an edge and a possible call with `failed`. A comparison treats a pair that only these records show in one range as doubtful.

Records are matched by service. So if a probe counts some of a pair's calls, witnesses don't show that others are missing. A witness that is late is matched only with late records, and with the flows of the range.
In an upgraded cluster, the windows before the status's `matching_from` keep the rule of 0.5.1: an undirected record is dropped as a witness is, and any translated witness drops a failed one.
