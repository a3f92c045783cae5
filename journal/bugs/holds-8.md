# holds-8: `Lost` just before `Close` marked too few windows

**Found by** a tester, as holds-8.

**Showed.** The windows after the probe's last statement had no notice.

**Cause.** The notice of a `last` ended at its `complete_before`.

**Fix.** It reaches the source's newest flow.

**Cost.** None.

**Test.** `TestAProbeThatClosesEndsItsHoldAndMarksAllThatItLost` in `test/e2e`, which fails without the fix.
