# quills-3: a growing access log that 0.6.0 had imported was refused after the upgrade

**Found by** a tester, as quills-3, before the change was released.

**Showed.** One line of 1,000 now read otherwise, so the grown log shared time with an import that it did not begin with.

**Cause.** A log's imports are known by digests of its requests, and the rules for reading lines had changed.

**Fix.** If no digest finds them, a log's finished imports are known by what no rule changes: it must have their first and last instants, no more lines between those, and their path or two of their requests in a row. It goes on from the first line that is later than all of theirs. If lines before that one may have come since, and the count does not fit, that window gets `flows_lost`. Keeping 0.6.0's parsers, as [former readings](../import-origins.md) do for flows, was not built: it is 1,000 lines, and every log would be parsed twice.

**Cost.** An unfinished import of 0.6.0 whose lines now read otherwise can only be finished by that release's command, or given up. A log with lines that 0.6.0 could not read is still refused, and needs `--skip-covered`.

**Test.** `TestAGrowingAccessLogCountsEachLineOnceThoughItsReadingChanges` in `internal/tools/importer`.
