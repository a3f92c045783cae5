# tally-13: retiring a silent source gave the calls of its silence to `internet`

**Found by** a tester, as tally-13.

**Showed.** They were confirmed and final so, under a notice that called them unattributed.

**Cause.** The retirement freed the source's pools from its fixed time on, and opened no gap.

**Fix.** [The time since its progress is a gap](../retirement.md).

**Test.** `TestNoRangeOwnsTheTimeSinceARetiredSourcesProgress` in `internal/leases/control`.
