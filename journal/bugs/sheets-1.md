# sheets-1: an interrupted import that is finished with a second node's capture holds finality for ever (hang)

**Found by** a tester, as sheets-1.

**Showed.** `import leases.csv 1.json` was interrupted among its leases. With a second node's capture added, the rerun exited 0, and the first hold stayed for ever. A regression from the fix of reruns-1.

**Cause.** `findHolds` looked only at the joined file, which does not begin with the first capture's flows.

**Fix.** Joined captures have one hold each, and an import ends the hold of any capture that is joined in its files.

Left: joined captures are held as a whole if one has no flows alone, or its file has other flows too. That hold stays if one more capture joins them.

**Cost.** One source and one pass for each joined capture.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, its windows were not final after 25 s. After it, they had all 150 flows.

**Test.** `TestAnImportIsFinishedWithAnotherNodesCapture`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). This rerun is now refused, and names the hold. The README lists that among the known issues.

`loads/files.py second-node` in `test/known` shows it, and is expected to fail.
