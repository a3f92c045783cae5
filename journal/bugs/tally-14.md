# tally-14: an acquire at `retired_at` did not bring a plain lease back

**Found by** a tester, as tally-14.

**Showed.** The address stayed between tenants for good.

**Cause.** `retired_at` was the instant of the release, so the new lease was empty.

**Fix.** [It follows the release](../retirement.md).

**Test.** `TestRetiringReleasesPlainLeasesOnlyIfTheSourceAskedForThat` in `internal/leases/control`.
