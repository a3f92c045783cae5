# inputs-8: one row's end settled the next file's hour

**Found by** a tester, as inputs-8.

**Showed.** A row of the first hour ended in the second. The second hour's leases were too late, and the previous tenant got 57 calls.

**Cause.** The import's last request stated the newest event as `now`, with the releases that were made from ends.

**Fix.** Those are left out of `now`.

**Cost.** Tables imported without flows settle only up to their newest start.

**Test.** `TestTheEndOfARowSettlesNothing` in `test/e2e`.
