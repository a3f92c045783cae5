# fronts-3: failures that are split between a service and its fronts are not listed (new)

**Found by** a tester, as fronts-3.

**Showed.** Wrong answer, a false all-clear (A13); an ordinary partial fault. 12% of web's calls fail, a third each at checkout and two fronts; or, with `MODE=two`, 8% at checkout and one front. No row, no trouble, no ratio. 7dcf193 and 0.4.0 list the front's rows. Control: all fail at one front.

**Cause.** `judge` (query/fronts.go) adds the caller's good flows to each row, leaves out its other failures, and tests each against 5% alone. Fix to try: test the caller's sum.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
