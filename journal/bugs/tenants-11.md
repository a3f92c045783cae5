# tenants-11: `recompute` differed from a sound cluster

**Found by** a tester, as tenants-11.

**Showed.** It blamed the cluster after a bare `last`, after a source went from events to claims, for a claim with `effective_from`, and for a `sighted` term.

**Cause.** It lacked the progress that `last` gives, and read neither field. No file says at which progress a source's events ended.

**Fix.** It applies the first three. It refuses the events of a source of claims that have no end, and says which releases to add.

**Cost.** `import` now reads `sighted` too.

**Test.** `TestClaimsAreReadAsAClusterTookThem` and `TestEventsThatAListingHasEndedNeedTheirReleases` in `internal/tools/recompute`, and `TestASightingIsReadAndMayBeExtended` in `internal/tools/records`.
