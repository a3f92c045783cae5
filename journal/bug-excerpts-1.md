# excerpts-1: rotated captures lose their owners for the rest of the window of a cut

**Found by** a tester, as excerpts-1.

**Showed.** 200 of 300 flows were unattributed. On a live cluster none is now. **On a cluster of imports alone 52 still are,** with `TOO LATE` and `lease_too_late`.

**Cause.** As [feeds-2](bug-feeds-2.md). What is left: an import's end settles the whole window of its last event, so the renewal comes too late for that window.

**Fix.** That of feeds-2. The rest is open: an ended source would have to leave its last window unsettled, and then the last window of every import would never be final.

**Test.** `test/known/excerpts/rotated-leases.py`, which is expected to fail.
