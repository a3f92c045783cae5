# klaxons-7: any silent probe excused a stopped relay

**Found by** a tester. A probe that had died half an hour before kept a proxy's backend from paging.

**Cause.** Any notice counted, however old.

**Fix.** [The rule](../lost-pages.md#3-losing-sight-is-no-evidence) has it, and its cost.

**Test.** `TestOnlyAProbeThatWentMissingWithARelayExcusesIt` in `internal/outage`.
