# brinks-6: one window with millions of pairs killed every node, again at each restart

**Found by** a tester, as brinks-6.

**Showed.** In one window each of 2,200 services called each other one, and all three nodes of 2 GiB ran out of memory. With the judge's smaller heap that size passed, and a node died three times at 3,200.

**Cause.** The judge read all of a window's rows at once, and made a path for each.

**Fix.** [What it reads and keeps is bounded](../bounds-of-the-judge.md). The script passes with 3,200 and 5,000 services, which is 25 million pairs.

**Cost.** Over the bound, services are judged by their sums, and a window is read twice.

**Test.** `TestAnOutageBesideAFullMeshPagesAndTheBookStaysSmall` and `TestNoHostileShapeOutgrowsTheBoundOrChangesWithTheShards` in `internal/outage/observe`. Without the bound the first has a book of 114 MB.
