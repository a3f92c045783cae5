# inputs-12: a CSV file that was cut in its last row was imported

**Found by** a tester, as inputs-12.

**Showed.** `checkout` was cut to `check`, which got 60 calls.

**Cause.** Rows may be short, and a file need not end with a line break.

**Fix.** A last row that is short and has no line end is refused. One with all its columns can't be told from a whole row, and gets a note.

**Cost.** A whole file with such a last row needs a line break.

**Test.** `TestARowThatWasCutShortIsRefused` in `internal/tools/records`.
