# loads-2: `--skip-covered` dropped the new rows of a grown log

**Found by** a tester, as loads-2.

**Showed.** 20 new rows in a log's last imported second were skipped, with no notice.

**Cause.** What is covered was worked out before the log's own import was recognized, so that counted as not at hand.

**Fix.** The rest of a stretch in which an import is recognized is placed anew.

**Cost.** That rest is read once more.

**Test.** `TestALogThatRepeatedTheOneBeforeKeepsItsNewRowsAsItGrows` in `internal/tools/importer`.
