# clients-5: rows above a CSV header were dropped

**Found by** a tester, as clients-5.

**Showed.** 40 flow rows, a header and 10 more rows imported as 10 flows, with no note.

**Cause.** Up to 49 lines before the first header were taken for titles, unread.

**Fix.** A line above the header that looks like a record gets the file refused, with its line. Reading it under the later header would be a guess at its columns.

**Cost.** Such a file needs its header moved to the top.

**Test.** `TestRecordsAboveTheHeaderAreRefused` in `internal/tools/records`, which fails without the fix.
