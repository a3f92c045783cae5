# cellars-4: with one nearly full disk, windows were judged twice

**Found by** a tester, as cellars-4.

**Showed.** An hour was rolled up while the judge stood in it, and its failures made a second final outage.

**Cause.** The judge read the whole hour's rows again.

**Fix.** The rest of such an hour is passed over, and answers about it say so. That came with 409b11b0. The script waited for an answer that is not stale, and no longer does.

**Cost.** An outage in the rest of that hour is missing.

**Test.** `TestAnHourThatWasRolledUpHalfJudgedIsNotJudgedAgain` in `internal/outage/observe`.
