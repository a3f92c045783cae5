# brinks-10: an outage kept every caller that it ever had

**Found by** a tester, as brinks-10.

**Showed.** For six days a new job dialled a dead collector each second. Nodes took 3.1 GiB, and no scrape was fresh. They now take 0.3 GiB.

**Cause.** No member of an outage was ever forgotten.

**Fix.** [Its oldest callers are kept as a sum](../bounds-of-the-judge.md#names).

**Cost.** Beyond 10,000 that are idle, a victim may be only in `(others)`.

**Test.** `TestAnOutageKeepsItsOldestCallersOnlyAsASum` and `TestManyVictimsThatHaveGivenUpKeepTheirPage` in `internal/outage`.
