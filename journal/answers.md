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

## JSON

| | `encoding/json` | json v2 | Ours |
|---|---|---|---|
| Decode, ns a flow | 1,330 to 1,350 | 700 to 720 | 550 to 615 |
| Encode 1,000 edges, µs | 920 to 1,150 | not measured | 210 to 305 |

Flows are read with json v2's tokenizer. It gives the place of an error, and lets each record be checked as it is read: 32 MiB of `{},` would otherwise become ten million flows before the first was refused. Only the edges and possible callers are encoded by hand, and a fuzz test holds that to the bytes of `encoding/json`.

## Sharing answers

Identical questions share an answer for 200 ms from when its computing began. `stale` is judged 400 ms early, so a shared `"stale": false` is still true when it is sent. Small, quick answers are not kept: they would gain nothing, and a user who sends a flow and asks at once should see it.
