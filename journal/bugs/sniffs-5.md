# sniffs-5: two imports at once left a held record that stopped the feed

**Found by** a tester, as sniffs-5.

**Showed.** A slow run recorded 60,001 flows as held after a later one had sent them. The next commands were refused, and nothing became final.

**Cause.** A finish added its held records whatever had happened since its plan. And of two records of the same rows, an export settled only one.

**Fix.** See [the rule](../import-holds-back.md#a-command-is-decided-as-it-begins). An export now settles every record whose rows it has.

**Test.** `TestASeriesOfExportsEndsExactThoughItsRunsAreLateKilledAndOvertaken` in `internal/tools/importer`.
