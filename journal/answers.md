# Merging and serving answers

All figures are from one 32-core AMD EPYC VM that other builds and clusters were using, at load averages of 30 to 90. They show proportions, not limits.

## One set of watermarks for all parts

A replica that lags has an earlier `final_before` than the others. Labelling the answer with the least of them is not enough: the other shards have already left those windows out of `provisional_flows`, and have confirmed pairs from them. So the question carries the watermarks, and is asked again at the lower ones. The same goes for a shard whose history starts later. If a shard can't be read, `final_before` drops to the range's start, since the missing part may have had flows in any window.

## What a callers question costs

The load: three nodes, the Kestrel fleet at 1M flows a second, and open-loop questions with Zipf popularity over the services, most callers first. An answer averaged 115 to 140 kB.

The guess was that the large gateway's stops were the only costly part of `possible_callers`, so only readings of 500 rows or more were kept. The profile at 2,000 questions a second showed otherwise: reading stops took 1.48 s of the 2.77 s spent in the engine. The walk back from a backend passes many small proxies, and each was six more shard reads. Now every middlebox's stops are kept once the range is busy, one load serves all who wait, and a refresh runs beside the question that noticed the need. Stops then took 0.15 s of 1.49 s, in a run at 200 a second.

| After that change | p50 | p99 | CPU over the run without questions |
|---|---|---|---|
| 200 a second | 2.1 to 2.8 ms | 6 to 17 ms | about 0.4 core |
| 2,000 a second | 1.4 to 2.1 ms | 25, 64 and 70 ms | about 2 cores |

The p99 at 2,000 a second misses the 10 ms aim in all three runs, and the 50 ms bound in two. In the one run where slow answers were timed, nearly all fell in three bursts that hit the three nodes at the same instants, away from window boundaries. That points at the shared machine, but it was not shown on a quiet one.

At 200 a second, shard reads are about half of a question's CPU, merging and ranking a fifth, and JSON a sixth. Merging 9,000 callers and ranking 1,000 takes about 0.5 ms. Reading service names showed as cache misses, so the engine keeps a packed copy; its gain was not measured apart.

### Without opening files

A profile with some history showed the largest cost to be opening history files: a dozen a shard for each service's first question. The [index of last sightings](live-windows.md) and the newest minutes in memory removed that. Two clusters at 1.5M flows a second were then asked the same questions at the same time, the old build with 16 minutes of history and the new with 3. One node of each:

| Questions a second at the node | CPU in HTTP handlers: before | after | p99, ms: before | after |
|---|---|---|---|---|
| 67, for 30 s | 4.7 s | 2.4 s | 26 | 11 |
| 667, for 10 s | 9.6 s | 5.6 s | 9.3 | 6.6 |

The shorter history flatters the new build somewhat. Of what is left, over four tenths is shard reads, mostly cache misses in each open window, and three tenths is `net/http` and the socket.

At 5M flows a second, with four processors a node and a load average of 16, 2,000 questions a second had a p99 of 3.1 ms, and of 5.1 to 5.8 ms in a redeploy. Their popularity was Zipf over the services in random order, so an answer averaged 27 to 37 kB. That is lighter than the first load above, which was not repeated.

## Heavy questions

The same 5M flows a second. Each node was asked a heavy question about once a second, too seldom for the graph to stay cached. With about 50 of each kind in a run, the greatest stands in for the p99.

| ms: median, greatest | Blast radius | Changes, unfiltered | Explain |
|---|---|---|---|
| steady, 4 minutes of history | 190, 452 | 183, 593 | 725, 1,214 |
| redeploy, 6 minutes | 257, 591 | 272, 512 | 518, 1,166 |
| with a second core; after a redeploy, 2 minutes | 182, 446 | 181, 512 | 595, 1,212 |

So the medians are well within 500 ms and the tail is not. Reading the whole graph in a redeploy takes about 235 ms of CPU. A lone heavy question now splits that over two cores. A burst does not, so that ingest keeps its own.

Bursts were switched on and off every few seconds, while a probe timed acknowledgements and new edges:

| p99, ms | Acknowledged: between bursts | in them | New edge: between | in them |
|---|---|---|---|---|
| 4 askers a node, blast radius and changes | 25 | 35 | 681 | 783 |
| 4 askers a node, explain | 25 | 26 | 681 | 640 |
| 8 askers a node, all three, load average 50 | 54 | 109 | 854 | 979 |
| 8 askers a node, all three, load average 27 | 77 or more | 139 | 861 or more | 980 |

In the last run the disk stalled between two bursts, and acknowledgements took up to 2.3 s. Explain takes over 2 s in a burst, because it waits its turn. In one further run counting fell behind from the first second, before any question was asked, and ingest refused for a minute; the same build did not do it again, and the cause is not known.

### Links, a kept joiner, and rests

Summing windows was only a third of a whole-graph read. The rest was sorting each shard's rows into edges with their ways and times, and merging those, although blast radius and changes use neither. They now ask for *links*: a pair's flows and four marks, with a callee's callers in no order, summed through a table indexed by caller. One shard's read fell from 12.9 to 7.6 ms, and from 27 to 21 ms with nothing cached.

The guess was that this read was what took ingest's CPU. The profile of a burst showed explain taking more, a third of the node. Each search filled a new joiner from the start of its range, which after six minutes meant a read of the lease archive for each address. Now one joiner serves a minute, and starts at the final time. With that fixed, looking up both ends of 1,500 samples was the next cost, so addresses are ranked first. While heavy questions or searches queue, each rests as long as it worked.

Three nodes with four processors each, 2.5M flows a second, in the second redeploy of a 7-minute run. Other work shared the same 16 cores.

| ms | Load average | Blast radius: median, greatest | Changes | Explain | Acknowledged, p99: between bursts, in them |
|---|---|---|---|---|---|
| Release 0.1.0 | 20 | 181, 328 | 177, 368 | 389, 1,611 | 39, 205 |
| Links and rests | 18 | 163, 217 | 142, 232 | 1,246, 1,331 | 27, 42 |
| With the fixes to explain too | 29 | 211, 326 | 207, 344 | 212, 1,203 | 27, 58 |
| Before, at the same time as the next row | 41 | 599, 1,288 | 690, 1,300 | 1,405, 1,975 | 178, 302 |
| All but the ranking of addresses | 41 | 334, 605 | 422, 755 | 1,523, 2,685 | 264, 196 |

Only the last two rows compare directly, and there the cores were overcommitted. A burst is 8 askers a node. They pay for the rests: their slowest blast radius and changes took 1.2 and 1.5 s, and a third of their explains were refused, where a quarter had been. None of this was repeated at 5M flows a second.

## JSON

| | `encoding/json` | json v2 | Ours |
|---|---|---|---|
| Decode, ns a flow | 1,330 to 1,350 | 700 to 720 | 550 to 615 |
| Encode 1,000 edges, µs | 920 to 1,150 | not measured | 210 to 305 |

Flows are read with json v2's tokenizer. It gives the place of an error, and lets each record be checked as it is read: 32 MiB of `{},` would otherwise become ten million flows before the first was refused. Only the answer that lists edges is encoded by hand, and a fuzz test holds that to the bytes of `encoding/json`.

## Sharing answers

Identical questions share an answer for 200 ms from when its computing began. `stale` is judged 400 ms early, so a shared `"stale": false` is still true when it is sent. Small, quick answers are not kept: they would gain nothing, and a user who sends a flow and asks at once should see it.

## Fine points of the API's answers

On edges, hops and changes, `match` keeps only the rows with a name that has its text, or fits it as a pattern, in any case. Text in double quotes matches only that whole name. A name that was asked about does not count. The totals then count those rows.

A busy node may give its last answer to the same question, up to 2 minutes old, in place of a refusal. That is `stale` once it is 5 s behind, and its `Age` header says how long to wait before asking again.
A node that is cut off or catching up still answers, with these labels. `whois` and `sources` give 503 while the node has no leases at all, and `sources` also while a flow log has no leader, or if a probe moves between nodes during the request.

`by=workload`, `node`, `port` or `address` adds a `breakdown` to an explanation, and a [`request_breakdown`](../docs/access-logs.md#requests-in-each-view) if it has requests: the busiest `callers` and `callees`, with their `flows`, `failed` and `last_seen`. `shares` is the most in each list: `limit` by default, and 0 for all. An address behind `(unattributed)` has its `reason`. Each flow log reads its raw flows, newest first, for 1.2 s or until it has 20,000 shares, and for 0.1 s while its counting is behind. So the breakdown covers `flows` of the edge's `edge_flows`, from `from` to `to`. The logs may reach back unequally, so the shares are exact only when those two counts agree. For an edge through a middlebox, the callees are that middlebox's.

`/v1/whois` and its history take `network`, which is a name or `(shared)`. Without it, `networks` has an entry for each network that has leased the IP. The top-level holder, or `holders`, is then that of the only such network, or of the shared one if there are several. A shared range that covers the IP, such as `0.0.0.0/0`, is listed but does not count for this.
