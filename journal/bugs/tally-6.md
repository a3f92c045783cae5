# tally-6: a service that had recovered paged again as its source was passed over

**Found by** two testers, as tally-6 and deeds-12. Its good calls were parked, and its earlier failures were not.

**Cause.** The judge skipped parked rows, as in [tally-5](tally-5.md).

**Fix.** [The rule](../lost-pages.md#3-losing-sight-is-no-evidence) has it, and its cost.

**Test.** `TestAPageComesStaysAndGoesThroughSeveralFaults` in `internal/outage/observe`.
