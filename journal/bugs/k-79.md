# k-79: a crowd of readers delays new edges, and shuts itself out

**Found by** a test of scale, as k-79, and shown again by a tester. The crowd no longer shuts itself out, and the rest is open.

**Showed.** 2,000 pages of the web map ask three nodes of one core each, beside 400,000 flows a second. 7% of the blast radii were answered. The slowest new edge took 2.8 s to be read in one run, and 7.3 s in another on a far busier machine. With 5 pages, all were answered, and it took 0.4 s.

**Cause.** Heavy questions get half a core of such a node, which is far less than the crowd wants, so most get 429. Light ones may run 64 at once and wait 2 s, however few the cores. Whoever looks for a new edge waits in that queue too.

A shared answer also expired 200 ms after its question had joined the queue, and not after its computing began. So most who waited for it had to queue again, where a question of hundreds had no better chance than one of a single reader.

**Fix.** An answer's age counts from its computing, so one place in a queue serves all who ask meanwhile. Every other turn for heavy questions goes to the one with most askers, and a full queue drops one with fewest.

These are four pairs of runs, side by side on a busy 32-core machine, with the cores swapped each time. Half of the 2,000 pages are about one service.

| | Before | After |
|---|---|---|
| That service's blast radii that were answered | 14, 9, 21, 25% | 97, 85, 94, 98% |
| Other services' | 1% | 1 to 2% |
| Questions about callers | 91, 84, 92, 97% | 99, 95, 99, 99% |
| Slowest new edge | 7.2, 4.9, 8.1, 7.1 s | 2.6, 4.9, 5.3, 3.7 s |

**Cost.** In a crowd, a lone heavy question competes for half of the turns.

**Left.** 300 different heavy questions a second don't fit in three half cores, in any order. And a reader who is refused twice has lost over 4 s, though the edge was there to be read.

**Failed attempts.** The first two refuse light questions earlier. These are the slowest new edges with 4,000 pages, in alternating runs on a busy 32-core machine. The limit is 5 s.

| Attempt | Without | With |
|---|---|---|
| Always 8 at once for each core, and 128 waiting | 10.8, 9.8, 21.0 s | 7.0, 2.8, 4.2 s |
| The same, only for 5 s after each refusal | 18.3, 7.3, 12.1 s | 5.5, 5.6, 6.5 s |

Neither kept the limit, and no run answered over 9% of the blast radii. Neither was kept, since a count of questions can't tell one that computes from one that waits for a slow node: by arithmetic, both would answer an eighth as many during such a fault. Three more changed the light questions' queue, on top of the fix, with 2,000 pages and a far busier machine:

| Attempt | Without | With | Why not |
|---|---|---|---|
| A wait of 100 ms, for 2 s after each refusal | 2.4, 8.8 s | 7.6, 4.7 s | The wait had paced the readers. Only 49 and 77% of questions about callers were answered |
| Every other turn by askers | 10.0 s | 14.5, 11.8, 2.8 s | No gain. It has the crowd's question computed far more often |
| That, with refused questions next | 5.3, 8.4, 7.6 s | 10.1, 9.9, 9.1 s | Most questions of a starved node have been refused |

What is left to try is to admit questions by the CPU time that they take on all nodes.

**Test.** `TestACrowdShutsOutNeitherItselfNorEverybodyElse` in `internal/serve/httpapi`. The script in `test/known` wants half of all blast radii, and is expected to fail.

**Run again,** on cores that other work shared. At f2bf64fc a new edge took 9 s. With [the later bounds on reads](../what-a-question-costs.md), which are mostly for larger clusters, it took 3.3, 7.7 and 3.8 s, and 98%, 49% and 67% of blast radii were answered. So it stays open.
