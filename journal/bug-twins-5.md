# twins-5: after the upgrade, a log with an ICMP row counted twice under `--distinct`

**Found by** a tester of the fix of [field-6](bug-field-6.md), as twins-5. That fix caused it.

**Showed.** 5 flows were final as 8.

**Cause.** The row is now skipped, so the file was not known again.

**Fix.** Under `--distinct`, a file is refused if an import from its own path has the same start, and is not among its rows.

**Cost.** Such a log needs `--skip-covered`. If the skipped row was its only earliest one, the start differs and the file is not noticed.

**Test.** `TestAnotherReadingOfAnImportedPathIsNotDistinct` in `internal/tools/importer`.

**Left.** The tester's script wants the log to be known again, so it is expected to fail on the refusal.
