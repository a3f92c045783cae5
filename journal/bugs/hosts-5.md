# hosts-5: on a busy machine, a failing container's failures went to its machine

**Found by** a tester, as hosts-5.

**Showed.** Beside 300 calls a second to another port, 50 refused calls ended at the machine, with a notice.

**Cause.** Past 12,000 marks, those of ports with one backend were dropped first. A failed call can't be followed without its mark.

**Fix.** A backend with a recent failure keeps its marks. When only such marks and those of ports with several backends are left, the busiest port loses its oldest.

**Cost.** None.

**Test.** `TestFailedCallKeepsItsMarkBesideABusyPort`.
