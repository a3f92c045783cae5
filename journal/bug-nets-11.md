# nets-11: a `List` with a zero time loses an `unready`

**Found by** a tester, as nets-11. It is open, no fix was tried, and so nothing was paid for one.

**Cause.** `SpareReadiness` takes any word that came during the listing as part of it.

**Left to try.** Count only words from before the source's progress.

**Test.** Its script in `test/known`, which is expected to fail.
