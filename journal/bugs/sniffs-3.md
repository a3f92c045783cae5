# sniffs-3: abandoning an interrupted import left its held minute final and empty

**Found by** a tester, as sniffs-3.

**Showed.** An import with `--more` was killed and given up. Its last minute became final without its 60,000 flows, and had no notice.

**Cause.** The cluster heard of held flows only in the request that finishes.

**Fix.** It hears of them in the one that begins; see [the rule](../import-holds-back.md#a-command-is-decided-as-it-begins). That needs cluster version 9.

**Test.** `TestHeldFlowsAreKnownToTheClusterBeforeAnyOtherIsSent` in `internal/tools/importer`, and `TestFlowsThatAreHeldAsACommandBeginsAreGivenUpWithIt` in `internal/leases/imports`.
