# spools-13: two lone quotes swallowed the rows between them

**Found by** a tester, as spools-13.

**Showed.** Of 5 rows, 3 were imported, with no note.

**Cause.** They are one quoted value of several lines.

**Fix.** A value is refused if a further line of it is a row of the same table.

**Cost.** Such lines are parsed twice.

**Test.** `TestWhatWouldSilentlyChangeOrHideARowIsRefused` in `internal/tools/records`.
