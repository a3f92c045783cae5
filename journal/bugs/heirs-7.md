# heirs-7: an agent with a directory from 0.5.0 tells an empty cluster of no lost time

**Found by** a tester, as heirs-7.

**Showed.** A removed line's spooled call was final under a range's name.

**Cause.** Such a directory had no `forgotten` until a cluster had taken some progress, and then none for the time before.

**Fix.** It counts as having dropped all before `stated`, as does a book that replaces a lost one. It says so to a map that does not know the source, or once any has taken its progress. So an ordinary upgrade doubts nothing.

**Cost.** At an empty cluster, ranges and other files' lines own nothing before the agent's last round under 0.5.0.

**Test.** `TestDirectoryThatDoesNotSayWhatItDroppedHasForgottenItsPast` in `agent/internal/ledger`. The story `old-directory` of `test/known/crews/empty-cluster-range.py` passes.
