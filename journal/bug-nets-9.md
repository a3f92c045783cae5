# nets-9: the order of two observers' rows can give a call to the next tenant

**Found by** a tester, as nets-9. It is open, no fix was tried, and so nothing was paid for one.

**Cause.** `foldReports` keeps the file's first row as the flow, so that a log which grows begins with the same records.

**Left to try.** Date it by the earliest row, and rewind that time for an earlier import, as a later denial is rewound.

**Test.** Its script in `test/known`, which is expected to fail.
