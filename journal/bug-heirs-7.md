# heirs-7: an agent with a directory from 0.5.0 tells an empty cluster of no lost time

**Found by** a tester, as heirs-7.

**Showed.** A removed line's spooled call was final under a range's name.

**Cause.** Such a directory has no `forgotten` until a cluster has taken some progress.

**Open.** No fix was tried. Taking `stated` for it would doubt ranges at an ordinary upgrade, unless that is kept to clusters that don't know the source.

**Test.** The story `old-directory` of `test/known/crews/empty-cluster-range.py`.
