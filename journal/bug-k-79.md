# k-79: a crowd of readers delays new edges, and shuts itself out

**Found by** a test of scale, as k-79, and shown again by a tester. It is open.

**Showed.** 2,000 pages of the web map ask three nodes of one core each, beside 400,000 flows a second. 7% of the blast radii were answered. The slowest new edge took 2.8 s to be read in one run, and 7.3 s in another on a far busier machine. With 5 pages, all were answered, and it took 0.4 s.

**Cause.** Heavy questions get half a core of such a node, which is far less than the crowd wants, so most get 429. Light ones may run 64 at once and wait 2 s, however few the cores. Whoever looks for a new edge waits in that queue too.

**Tried.** Both attempts refuse light questions earlier. These are the slowest new edges with 4,000 pages, in alternating runs on a busy 32-core machine. The limit is 5 s.

| Attempt | Without | With |
|---|---|---|
| Always 8 at once for each core, and 128 waiting | 10.8, 9.8, 21.0 s | 7.0, 2.8, 4.2 s |
| The same, only for 5 s after each refusal | 18.3, 7.3, 12.1 s | 5.5, 5.6, 6.5 s |

Neither kept the limit, and no run answered over 9% of the blast radii. Neither was kept, since a count of questions can't tell one that computes from one that waits for a slow node: by arithmetic, both would answer an eighth as many during such a fault. What is left to try is to admit questions by the CPU time that they take on all nodes.

**Test.** Its script in `test/known`, which is expected to fail.
