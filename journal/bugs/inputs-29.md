# inputs-29: --watch left an old answer up for 2 minutes

**Found by** a tester, as inputs-29.

**Showed.** With every node paused, nothing was printed for 122 s.

**Cause.** A question had only the request's own timeout.

**Fix.** Each 10 s without an answer is shown as a failure. The question goes on, so a slow answer is still taken.

**Cost.** None.

**Test.** `TestWatchSaysThatAnAnswerIsOverdueAndStillTakesIt` in `cmd/leasemap`.
