# stewards-1: a restore resolved every page

**Found by** a tester, as stewards-1.

**Showed.** Within 10 s of a restore, an outage had ended at the backup's watermark, though no call had succeeded.

**Cause.** A backup has no flow sources, and having none was taken for the end of all.

**Fix.** An end must be on record, and the end of a backup's watched time is none. [The rule](../lost-pages.md#3-losing-sight-is-no-evidence) has the cost.

**Test.** `TestSourcesHaveEndedOnlyIfThatIsOnRecord` and `TestAPageComesStaysAndGoesThroughSeveralFaults` in `internal/outage/observe`.
