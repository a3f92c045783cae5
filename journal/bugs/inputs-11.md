# inputs-11: an import over a 1 Mbit/s link failed

**Found by** a tester, as inputs-11.

**Showed.** After 15 MB were sent, under a quarter of 8.5 MB was in. It exited 1 and left its hold.

**Cause.** Twelve batches shared the link, so all timed out, and their abandoned copies filled it. A node also ended a stream whose batch took 15 s.

**Fix.** An import starts with one batch in flight, adds one for each that is stored within a second, and halves the number after a retry. A node allows 15 s for each 16 KiB. Timeouts allow for a slow link, as for inputs-32.

**Failed attempt.** The last two alone got 24% in.

**Cost.** An import stays at one batch at a time on a cluster that takes over a second for each.

**Test.** `TestAnImportSendsOneBatchAtATimeUntilTheyAreQuick` in `importer`, and `TestABatchHasTimeForAsLongAsItKeepsArriving` in `stream`.
