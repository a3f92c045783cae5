# loads-3: once a growing log is older than history, its new rows are refused for good, or old ones count again

**Found by** a tester, as loads-3.

**Showed.** A daily job imported one log with `--more`. From day 33 each run was refused, and 1,920 of 2,400 rows were in. With `--distinct` there were 2,420, and 4,060 false late flows.

**Cause.** `Table.Forget` drops the log's first import as it expires, and each later digest is chained to the one before.

**Fix.** Each import is found by its [origin](../import-origins.md). Expired rows that a finished command had are left out, and no longer make the exit code 1.

**Cost.** About 100 bytes for each import, a hash of each row, and two more passes over such a log. A log whose first import had expired under 0.5.0 has no origins, and needs `--skip-covered` or a rotation.

**Test.** `TestAGrowingLogCountsOnceThroughInterruptionsExpiryAndRestores` in `internal/tools/importer`.

`loads/files.py start-expired-before-upgrade` in `test/known` shows that refusal, and is expected to fail.
