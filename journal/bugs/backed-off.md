# backed-off: a caller that backed off at once gave only a warning

**Found by** a reading, and by the generated story of seed 50489.

**Showed.** A caller with half of the calls was blocked, and after 30 failures tried once in 5 s. That was a warning. In the story two callers backed off a window apart, and the dead service paged late.

**Cause.** A victim was weighed only by the outage's own calls. And the good calls of its first windows made the few later failures seem under half, as in a redeploy.

**Fix.** A victim that used to get through and no longer does, and whose latest tries all failed or that stopped in its first window, has its part of the calls of the minute before. A part was taken and not a rate, which would page at night for a small caller.
That waits until the outage is sure, since a redeploy's stragglers look the same until its leases come. It is sure once most calls of its last three windows have failed.

**Cost.** A caller pages if it moves away, and in that minute begins to fail with a check that it leaves behind. So does a steady job that ends with a burst of failures. One that stops after too few for an outage [is still missed](../lost-pages.md#what-is-left).

**Tests.** `TestACallerThatBacksOffAtOnceCountsByItsPartOfTheEarlierCalls`, `TestACallerThatStopsAsItBeginsToFailPages` and `TestCallersThatBackOffOneAfterAnotherPageBeforeThatSettles` in `internal/outage`.
