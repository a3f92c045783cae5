# wardens-9: an export lacked the owners of a request that began before its range

**Found by** a tester, as wardens-9.

**Showed.** A request of 0.3 s that ended 0.1 s into the range was recomputed as unattributed.

**Cause.** The export cut each tenure at the range's start.

**Fix.** See [cellars-10](cellars-10.md).

**Test.** The same, and its script.
