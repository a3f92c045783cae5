# vistas-6: calls to a released address were also listed as in no outage

**Found by** a tester, as vistas-6.

**Showed.** An outage counted a caller's failures at its service's last address. They also had an inconclusive row for `(unattributed)`.

**Cause.** Their edge has another callee than their outage, so no victim accounted for it.

**Fix.** That edge has no row while the caller's victims with released addresses have at least as many failures. No count moves, since the edge may have other calls too.

**Test.** `TestCallsToReleasedAddressesAreInNoSecondRow` in `internal/query`.
