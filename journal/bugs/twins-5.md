# twins-5: after the upgrade, a log with an ICMP row counted twice under `--distinct`

**Found by** a tester of the fix of [field-6](field-6.md), as twins-5. That fix caused it.

**Showed.** 5 flows were final as 8.

**Cause.** The row is now skipped, so the file was not known again.

**Fix.** The file is also [planned as 0.5.0 read it](../import-origins.md). That covers Zeek's `OTH`, which had changed too. A first fix only refused, under `--distinct`, a file with the start of an import from its own path. That check stays.

**Cost.** Rows of ICMP, `OTH` and observers are kept in the temporary file. Such a log is staged again while an import of 0.5.0 has some of them.

**Test.** `TestALogIsKnownAsAnEarlierReleaseReadIt` in `internal/tools/importer`, whose digests are from the released programs, and `TestAnotherReadingOfAnImportedPathIsNotDistinct`.
