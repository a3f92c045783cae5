# heirs-4: the cluster's own release raised `overlapping_leases`

**Found by** a tester, as heirs-4, in the notice of [k-24](k-24.md). It was in no release.

**Showed.** An address was handed on with no release, and its first source listed before the late acquire came. Right windows got the notice and the alert.

**Cause.** The release that the listing made passed for the source's word.

**Fix.** Such releases have a flag, and reveal nothing.

**Cost.** Three bytes for each.

**Test.** `TestAListingsOwnReleaseRevealsNoOverlap` in `internal/leases/control`.
