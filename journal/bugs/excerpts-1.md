# excerpts-1: rotated captures lose their owners for the rest of the window of a cut

**Found by** a tester, as excerpts-1.

**Showed.** 200 of 300 flows were unattributed. On a live cluster none is now. **On a cluster of imports alone 52 still are,** with `TOO LATE` and `lease_too_late`.

**Cause.** As [feeds-2](feeds-2.md). What is left: an import's end settles the whole window of its last event, so the renewal comes too late for that window.

**Fix.** That of feeds-2. The rest is open: an ended source would have to leave its last window unsettled, and then the last window of every import would never be final.

**Tried for the rest, and not kept.** The import stated its lease source complete up to its newest event, and did not end it. None of the three imports then said `TOO LATE`, but the windows were still not final when the script was stopped after 40 s. Leasing each address to the end of its last window was not tried: it is a guess, and gives a wrong owner if the address changes hands there.

**Test.** `test/known/excerpts/rotated-leases.py`, which is expected to fail.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.
