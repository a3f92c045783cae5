# nets-9: the order of two observers' rows gave a call to the next tenant

**Found by** a tester, as nets-9.

**Showed.** A second firewall reported 20 calls 2 s after the first. With its rows first, they were final as the next tenant's.

**Cause.** `foldReports` keeps the file's first row as the flow, so that a log which grows begins with the same records.

**Fix.** An import is still known by those records. As it is sent or recomputed, each call's earliest row takes the flow's place. Its origin says so, and an import that 0.5.0 began is finished as that dated it.

**Rejected.** Dating it so in the reader would change the digests of logs that are in.

**Cost.** Two passes over a log in which calls have several rows, and a copy in `$TMPDIR` if any is out of order.

**Test.** `TestACallCountsAtItsEarliestRowInEveryOrder` in `internal/tools/importer`, which fails without the fix.

**Left.** If the earlier row is appended after the later one was imported, it is only a witness, so its tenant is a possible caller. At the first import, that log has the bytes of one whose call only one observer saw, and a flow that is acknowledged can't be taken back. Its script in `test/known` is expected to fail.
