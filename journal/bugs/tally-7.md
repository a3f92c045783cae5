# tally-7: outages vanished or moved as a source was passed over

**Found by** two testers, as tally-7 and borders-9. An outage's start moved on with each window.

**Cause.** The judge skipped parked rows, as in [tally-5](tally-5.md).

**Fix.** [The rule](../lost-pages.md#3-losing-sight-is-no-evidence) has it, and its cost.

**Test.** `TestAPageComesStaysAndGoesThroughSeveralFaults` in `internal/outage/observe`.
