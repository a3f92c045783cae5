# holds-7: after one refused stray, `Probe.Close` left a hold

**Found by** a tester, as holds-7.

**Showed.** The fleet's finality stood for `silence`. It came with the fix of [owners-3](owners-3.md).

**Cause.** An end waits for every `seq`, and the client never filled those that it had given up.

**Fix.** `Close` sends an empty batch under each such name.

**Cost.** A damaged spool file's name is not known, so its gap is still awaited.

**Test.** `TestAProbeThatClosesEndsItsHoldAndMarksAllThatItLost` in `test/e2e`, which fails without the fix.
