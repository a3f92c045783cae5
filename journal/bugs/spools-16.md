# spools-16: `Stop` dropped a loss that had not been reported

**Found by** a tester, as spools-16.

**Showed.** The next run resumed with no gap, and the windows had no notice.

**Cause.** The report was only in memory.

**Fix.** `Stop` leaves it in the spool, as a batch with no flows.

**Cost.** None. After a crash, or with no spool, the gap between the runs must show it.

**Test.** `TestALossOutlastsAStop` in `client`.
