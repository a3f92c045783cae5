# heirs-9: an agent whose settings change on its way to an empty cluster gives the outage to a range

**Found by** a tester, as heirs-9.

**Showed.** A line that never ended had its spooled call final under a range's name.

**Cause.** The handover drops all claims before `stated`, and `forgotten` ends at the last progress that was acknowledged.

**Open.** No fix was tried.

**Test.** The story `renamed` of `test/known/crews/empty-cluster-range.py`.
