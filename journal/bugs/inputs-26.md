# inputs-26: a damaged file of a new probe marked all history

**Found by** a tester, as inputs-26.

**Showed.** An answer about ten days before the probe existed said that it had missed flows.

**Cause.** A probe that can vouch for nothing states 1 ns, and the notice ran from there.

**Fix.** Such a notice starts where the source had reached, or else where its earliest run began to watch. The report of a damaged file carries that batch's own `watching_since`. Entries of 0.4.0 replay as before.

A file of 0.4.0 has no `watching_since` in its name, so its report starts 100 s before the file was written. It used to start with the new run, and at a cluster that had not heard from the probe it missed the file's windows.

**Cost.** That needs the file's own time, which a copy may lose.

**Test.** `TestHoldingEveryWindowPutsNoLossBeforeTheSourceBegan` in `flowlog`, and `TestADamagedFileWithNoLabelIsReportedFromItsOwnTime` in `client`.
