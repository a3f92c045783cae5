# What a question for callers costs

## The problem

The benchmark's 200 questions a second took 0.9 to 1.25 ms of CPU each, and the aim was 0.4. On busy 4-core nodes their p99 was 100 to 160 ms, and on 33 nodes their median was 110 ms. **The aim for CPU was missed: a question now costs about a tenth less.**

## How it was measured

Three nodes with four processors each ran different builds in one cluster, at 1M flows a second with at least 4 minutes of history, and were asked in turn. So they had the same rows and the same questions, and one system-wide profile covers them all. The 32-core VM had load averages of 60 to 450, which about doubles every figure: only those of one row compare. Code that was the same on two nodes differed by up to a tenth.

The first guesses were wrong. Local shards were already read in turn on the asker's goroutine, and the answer is built once: a profile shows it under several chains of callbacks. Stack growth is under 1%. The profile is flat because a node gets a question every 12 ms, and finds none of its code or data in the processor's caches. One lookup in a small map took 3 µs. The cost is the number of pages touched.

## CPU

| µs a question, calm | Before | After | |
|---|---|---|---|
| All of the answer encoded by hand, and a run of windows' notices escaped once | 186 | 98 | Kept |
| A sieve of the proxies' backends inside each window, and one index of routes for a node's shards | 189 | 77 | Kept |
| The last habits kept beside the cache of digests | 48 | 10 | Kept |
| History: a sieve for middleboxes, a ring of held minutes, and readers shared by the shards | 177 | 157 | Kept |
| A sieve in the index of last sightings | 23 | 11 | Kept |
| **The whole question** | **2,530** | **2,266** | In a redeploy 2,761 and 2,418 |
| Searching one window, and guessing the place in the others (commit 3224fac) | 233 | 270 | Removed |
| Interpolating in the index of last sightings (the same commit) | 36 | 61 | Removed |
| Eight small savings in allocations, timers and copies (commit d0faac7), the whole question | 2,266; 2,418 | 2,199; 2,468 | Removed |
| The whole heap on huge pages, the whole question | 2,969 | 2,430 | Already in the first rows' "before" |

The guesses failed because rows are far from even: the median callee has 12 hops, the mean 41 and the gateway 38,000. And eleven searches side by side already overlap their misses, while a guess must wait for one search that runs alone.

Of what is left, two fifths are `net/http`, the socket and the handlers around the engine; two fifths the six shards; and a sixth merging and labelling. On a quieter machine the first alone is 0.3 ms, so 0.4 ms in all would need an HTTP server of our own. An answer over 4 kB leaves in two writes, and the second is 2% of a question. The searches of open windows are 8%, and would go if a hop's windows lay side by side.

## Waits

An execution trace showed questions waiting for two things: a turn at the shards, and a shard's lock while it applies a step. The turns were taken by refreshes of possible callers. One question starts one for each middlebox behind its callee, each on its own goroutine. Now they run one at a time. They are also no longer read again when the recent windows move on, which was once in 10 s.

| Seconds of waiting in 30 s, on two nodes at once | Before | After |
|---|---|---|
| For a turn, by anything | 3.7 | 0.04 |
| For any lock | 0.75 | 0.58 |
| For anything, by the questions' own goroutines | 1.4 | 0.6 |

The share of answers that took the server over 30 ms fell only from 0.45% to 0.3%, and no busy 4-core node was measured. The wait for the lock is as long as a step takes to apply, and remains.

## Round trips

Parts must have the same moves, and replicas on different nodes seldom do. Two changes avoid asking again:

- **Own replicas first.** A follower is behind the leaders, so they can all meet its cut at once.
- **Unrelated moves.** A shard lists those of its last 200 ms of moves that changed nothing in the part but its totals, and the asker leaves them out itself.

Twelve nodes and six shards at 100,000 flows a second, in one run. Each question drew its order at random, and was counted with and without the second change.

| Questions for callers that asked another node again | Calm | Redeploy |
|---|---|---|
| Neither | 65% | 72% |
| Own replicas first | 23% | 27% |
| Unrelated moves | 27% | 21% |
| Both | 9% | 9% |

At first any move with a hop from a proxy counted as related. That was 99% of those that were, and it left half of the second rounds. Now such a move is unrelated to a callee that no proxy leads to or from, with it or without it. Listing cost 7% of the questions' CPU on those twelve nodes when it went back as many moves as there are logs, and was not measured with the limit of 200 ms. Three nodes read no remote shard, and pay nothing.

A cut from the node's last question would also save the round, but would show every correction later. Possible callers still take a round for each level of middleboxes that was not read in the last 2 s.
