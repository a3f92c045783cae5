# fronts-11: 1% of calls rejected at a front is 100% in other views

**Found by** a tester, as fronts-11.

**Showed.** Wrong answer (A13); an ordinary fault. So for the front, the caller's callees and the whole graph, and also for a pattern that matches the front, whose `leasemap_edge_failing_ratio` is 1 and would page. 7dcf193 and 0.4.0 too. Control: they fail at the backend.

**Cause.** as fronts-2, these rows never reach `judge`.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
