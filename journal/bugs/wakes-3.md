# wakes-3: a plain lease that two retired sources had both sent never ended

**Found by** a tester, as wakes-3. Release 0.6.0 has it.

**Showed.** Two senders of one scheduler's events were passed over and retired. Their tenant kept its address for good, with no warning.

**Cause.** Only a retired source with `release_on_retire` had its word set aside, so each kept the lease on the other's. The recomputation had the same rule.

**Fix.** From cluster version 9 on, the word of a source that was retired as gone or stale keeps no lease; see [what a retirement does](../retirement.md). Nothing recorded that under earlier rules, so finalizing the upgrade takes every retired source but an import's for gone.

**Test.** `TestAPlainLeaseEndsWithTheLastOfItsGoneSources` and `TestTheWordOfASourceThatWasRetiredBeforeTheUpgradeKeepsNoLease` in `internal/leases/control`.
