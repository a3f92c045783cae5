# tally-8: one gateway workload in a silent scope hid the gateway's outage

**Found by** a tester. Every path through the gateway was parked, and nothing paged.

**Cause.** The judge skipped parked rows, as in [tally-5](tally-5.md).

**Fix.** [The rule](../lost-pages.md#3-losing-sight-is-no-evidence) has it, and its cost.

**Test.** `TestAPageComesStaysAndGoesThroughSeveralFaults` in `internal/outage/observe` has parked paths, though none through a gateway.
