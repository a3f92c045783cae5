# known-answers-2: an outage had two rows once its port gained a backend

**Found by** a reading, and shown by a tester as known-answers-2.

**Showed.** The later row dated from the change of routes.

**Cause.** Rejections are judged for each set of backends.

**Fix.** Rows are judged as before, and then regrouped so that each target has one, with the failures of every set that had it. The fix is from the work that was set aside.

**Cost.** None that was measured.

**Test.** `TestAnOutageKeepsItsRowAndItsStartWhenItsPortGainsOrLosesABackend` in `internal/query`, which fails without the fix.
