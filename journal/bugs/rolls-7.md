# rolls-7: a range before history was partial if the fleet had a proxy

**Found by** a tester, as rolls-7.

**Showed.** A healthy cluster gave `partial` and `stale`, and `recompute` compared nothing.

**Cause.** The question about proxies' backends began at the start of history, which was after its end.

**Fix.** Such a range has no backends, and none is read.

**Cost.** None.

**Test.** `TestOldHistoryOfMiddleboxesEndsNoOutageAndMakesNoAnswerPartial` in `test/e2e`, which fails without the fix.
