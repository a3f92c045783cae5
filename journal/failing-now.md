# Who is failing now

## The problem

0.3.0 answered the map's main question wrongly in three ways. A pair was confirmed by any path, so a service that calls through a proxy vouched for a ghost that seemed to call directly, and the ghost's failures paged its team. A backend that was down behind its proxy had no failing caller, since the hops into the proxy succeed. And failure was averaged over the range: 10 s of total outage read as 3.6%.

## Confirming a path

The look-back now keeps a sighting for each pair and `via`, and for relays, since a middlebox's row can be a ghost's too. That removed a second round of up to 16 questions, which had looked for the other paths of a gateway's callers. The judge of ghosts keys its evidence by the first hop. With one verdict a pair, a new call through a gateway took the label off a ghost that called directly.

A link of the whole graph has no `via`. Keeping only its first middlebox would have merged some paths, so the graph now returns the edges that have a `via` beside its links. With the recent counts, a link grew from 40 bytes to 64.

## The start of the latest spell

It takes each window's counts, and `callers` may cost only a tenth more. At 2% background failures, about one pair in a hundred is over 5% by chance, so most answers about a popular service have a failing row.

| Option | Why, or why not |
|---|---|
| Read the series of every failing row | Not built. It is a second round to all shards, and for a popular service the series costs several times the edges. |
| Have each shard find its own spells | Not built. A pair's paths lie in different shards, and the gaps of a union can't be had from its parts' gaps. |
| **Give each row two 32-bit sets of windows: with flows, and with failures** | Chosen. They add up by OR across windows, shards and paths, and cover the default range. |

Longer ranges, and spells over a background of failures, still read the series. That search goes back from the last failure in growing rounds, so an outage of a few minutes takes one round whatever the range. The cumulative sum test that dated an onset is gone: it found the first outage, where the latest is wanted.

`BenchmarkAnswers` gives CPU milliseconds from six shards' rows to JSON, on 9,000 services with 2% failed flows. These are medians of five runs, each beside a run of 0.3.0, on a busy machine. Runs of one build differed by up to a third.

| Answer | 0.3.0 | Now |
|---|---|---|
| `callers --json` of the busiest service; with no cache | 7.9; 19.8 | 8.0; 19.4 |
| The same of 200 drawn services | 3.0; 10.2 | 3.2; 10.2 |
| The table, with its latest rates and trends: busiest; drawn | 62.9; 17.7 | 60.2; 18.1 |
| `callees` | 4.4 | 4.9 |
| `blast`, with no cache | 414 | 509 |
| `changes` of the whole graph, with no cache | 528 | 731 |

| Step | What it gained |
|---|---|
| Look up a small group of callees, in place of reading every hop | `callees`, which now also reads its middleboxes' relays, went from 94% over 0.3.0 to 26% |
| Keep a series' rows from one point to the next | The drawn services' table went from 22.7 ms to 17.5 |
| Search the latest rates without copying rows | The search was a tenth of the busiest service's table. The gain was not timed alone |

The whole graph's loss is still open. Its wider links and its second sum are the likely causes.

## What counts as now

**Five failures.** One stray failure is 5% of a slow caller's half minute. But a caller of one flow in 20 s never has five, so fewer do if they are most of its recent flows and the whole range is failing too. No other values were tried. On three local nodes, a caller of one flow a second showed as failing 5.8 to 6.2 s into a total outage, in ten looks at ranges of 5 minutes and an hour.

**A wrong guess** was that the last 30 s are the clock's. With every probe behind they have no flows, and an outage read as over. They now end at the furthest progress or the newest flow.

**"Stopped" waits for settling.** The first idea was to doubt a fall only on some sign of a redeploy: handovers, or unconfirmed edges into the callee. Before the first late lease arrives there need be none, since the previous tenant may be a confirmed caller too. So a fall in open windows is always doubtful, and a caller that has really stopped says so about 100 s later under inferred progress.

## Calls rejected in front of a service

A Service over two Deployments rejects calls under its own name, and a node port under the node's. A new kind of lease event would have said who is behind them, at the price of new formats in the control log, the snapshot and the importer. Routes already say it. Those of a service that is no middlebox are never followed, and two at one instant are both kept. Hops to nodes have no port, so readiness and the raw flows decide which of a node's failures are the node port's.

## Health checks

A longer `for` would not do: a rollout of many slow pods fails some node's checks for as long as it lasts. Nodes have an alert of their own, which is a warning. That also lowers it for host-network pods, which the map can't tell from their node.
