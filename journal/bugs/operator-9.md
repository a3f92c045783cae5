# operator-9: an unfinished 0.4.1 import of a log that names its exporters can't be finished

**Found by** a tester, as operator-9.

**Showed.** A 0.4.1 import of a log in which two exporters report one connection was killed. After the upgrade the same command was refused, and finality was held.

**Cause.** 0.4.1 did not fold such rows, so the file had another ID.

**Fix.** The file is also [planned as 0.4.1 read it](../import-origins.md), and its holds are looked for in that reading. They are now hashed in each batch's order of time, as 0.4.1 did, and not in the file's.

**Cost.** The import is finished as it began, with a flow for each exporter's row, since its stored batches can't change. A file of several networks is not found so.

**Test.** `TestALogIsKnownAsAnEarlierReleaseReadIt` in `internal/tools/importer`, whose digests are from the released programs.

It is ended by [the rule for imports](../import-holds-back.md).
