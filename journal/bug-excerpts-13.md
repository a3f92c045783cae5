# excerpts-13: imports of a log and of the same log grown both pass if they start together

**Found by** a tester, as excerpts-13.

**Showed.** 601 flows were counted of 301.

**Cause.** Both check before either has placed its mark.

**Fix.** **Open.** Checking again after the marks are placed was considered and not built: both imports could then be refused, each for good by the other's mark, since a mark can't be taken back.

**Test.** `test/known/excerpts/together.py`, which is expected to fail.
