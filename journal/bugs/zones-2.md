# zones-2: one wrong clock keeps answers stale, if a second was briefly wrong with it

**Found by** a tester, as zones-2. It came with the fix of [moves-5](moves-5.md), whose bug was worse, and it is open.

**Showed.** The clocks of a and c went 30 s fast, and c's was set right. All answers were then marked stale until a's was right too.

**Cause.** Node a saw the cluster's clock fall back, while its own did not.

**Why it stays.** These two histories give every node the same clocks, ticks and messages:

| | At first | Then | Last | Answers are |
|---|---|---|---|---|
| 1 | All are right | a and c go 30 s fast | c is set right | Fresh |
| 2 | All are 30 s behind | a and c are set right | c loses 30 s again | 30 s old |

So the tester's suggestion, to see no fall in a return to an earlier time, would call old answers fresh in the second. `stale` claims neither: the warning says that the node can't tell how old its data is, and status says to set the clocks that are wrong.

**Test.** Its script in `test/known`, which is expected to fail.
