# tapes-10: a listing brings back a tenant that had yielded for good

**Found by** a tester, as tapes-10.

**Showed.** A claim from after its source's progress was left out of a listing, and another source's older claim had the address again.

**Cause.** The left-out claim has no sure time left, and so displaces nothing.

**Fix.** A dated claim keeps its first sure instant when the cluster ends it, as a left-out acquire still ends earlier leases. A retirement and a restore made the same mistake, and share the rule. So does `recompute`.

**Cost.** Such a claim owns one nanosecond past its source's progress. A source that wants it gone must retract it.

**Test.** `TestWhatHasYieldedForGoodDoesNotComeBackByASourcesSilence` in `internal/leases/control`.
