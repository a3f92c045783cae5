# bounds-6: the tail of a log without source ports counts again

**Found by** a tester, as bounds-6.

**Showed.** 400 of 300 calls.

**Cause.** Without ports all four samples were needed, and no head or tail has both ends.

**Fix.** A file is refused if it begins or ends with the same flow as a marked one, at a fraction of a second.

Not taken: believing any sample with a fraction. Two busy firewalls that log milliseconds would often be refused.

Heads, tails and partial overlaps with whole seconds look like another machine's log. They are now refused as possible repeats, by the sketch of [files-3](files-3.md).

**Cost.** Two logs of distinct calls that begin or end with equal rows, to a fraction of a second, are refused. So is a later log of other calls with the same rows. Both need `--distinct`.

**Test.** `TestOverlappingStretchesWithNoPortsAreRefused`, `TestNoExcerptOfAnImportedFileCountsAgain`, and `TestAFileThatRepeatsAnothersFlowsIsRefused`, "its tail, with no ports" and "its head, with no ports".

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
