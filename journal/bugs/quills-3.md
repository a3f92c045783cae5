# quills-3: a growing access log that 0.6.0 had imported was refused after the upgrade

**Found by** a tester, as quills-3, before the change was released.

**Showed.** One line of 1,000 now read otherwise, so the grown log shared time with an import that it did not begin with.

**Cause.** A log's imports are known by digests of its requests, and the rules for reading lines had changed.

**Fix.** If no digest finds them, a log's finished imports are known by what no rule changes: it must have their first and last instants, no more lines between those, and two of their requests in a row. It goes on from the first line that is later than all of theirs. If lines before that one may have come since, and the count does not fit, that window gets `flows_lost`. An unfinished import is known by its rows, counted as 0.6.0 did, and gets only the requests that 0.6.0 made of them, so that each batch has the same lines. Keeping 0.6.0's parsers, as [former readings](../import-origins.md) do for flows, was not built: it is 1,000 lines, and every log would be parsed twice.

**Cost.** A log with lines that 0.6.0 could not read is still refused, and so is one in which the first and last lines of each import all read otherwise. It needs `--skip-covered`, and an unfinished import of it needs 0.6.0's command.

**Test.** `TestAGrowingAccessLogCountsEachLineOnceThoughItsReadingChanges` and `TestAnUnfinishedImportOfAnAccessLogIsFinishedThoughItsReadingChanges` in `internal/tools/importer`.
