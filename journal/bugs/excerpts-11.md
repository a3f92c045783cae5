# excerpts-11: rotated captures are refused though no flow changes

**Found by** a tester, as excerpts-11.

**Showed.** So it is with two nodes' captures, events out of order at the cut, and a masqueraded connection that spans it.

**Cause.** Flows are shared out only among captures that are strictly in turn.

**Fix.** **Open,** and not tried. Nothing counts wrongly.

**Test.** `test/known/excerpts/rotated-refused.py`, which is expected to fail.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.
