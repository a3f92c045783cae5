# rolls-6: exports left out callers that are not relayed, and counted a late call twice

**Found by** a tester, as rolls-6.

**Showed.** `callers` had web as hit behind a silent gateway, and `export` had only a good edge. One late call through a gateway was two rows of the kind `late`.

**Cause.** The export ignored `unrelayed`, and a late row's `relay`.

**Fix.** Unrelayed callers are `hit` rows, and a late relay has the kind `late_relay`. `rows_hidden` also counts what the limit cuts from those lists and from the relays.

**Cost.** A script that reads the kind `late` no longer gets relays. A possible caller's `failed` is still not exported, since that column is a count.

**Test.** `TestAnExportHasUnrelayedCallersAndCountsALateCallOnce` in `internal/tools/report`, which fails without the fix.
