# admin-10: a stopped proxy's steady caller was new

**Found by** a tester, as admin-10.

**Showed.** Only if the proxy stopped within the range.

**Cause.** The rule wanted no relay in the whole range.

**Fix.** It wants none since the caller's edges came to end at the proxy, and the caller's rate includes its flows through it.

**Cost.** None.

**Test.** `TestASteadyCallerIsNotNewWhereverInTheRangeItsProxyStopped` in `internal/query`.
