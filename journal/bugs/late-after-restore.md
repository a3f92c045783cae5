# After a restore, a file with one late row had all its flows listed as late

**Found by** a reading, and then shown by `loads/files.py late-row-after-restore` in `test/known`.

**Showed.** A file with one late flow was imported again after a restore. Its counted flows were then listed as late too.

**Cause.** A finished import with late flows is sent again, so that the command can report them. A restored cluster has its record, but not its batches' names.

**Fix.** If the import has flows in final windows, the command reports the late flows from the record, and sends nothing.

**Cost.** The time that it prints is then the final one, and not that at which the windows had closed.

**Test.** `TestAFileWithLateRowsIsNotSentAgainAfterARestore` in `internal/tools/importer`, which fails without the fix.
