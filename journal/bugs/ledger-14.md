# ledger-14: a deeper blast radius dropped a rejected caller that had given up

**Found by** a tester, as ledger-14.

**Showed.** It was in its callee's radius, and not in that of the callee's own callee.

**Cause.** The whole graph kept only the rejected calls that were ongoing.

**Fix.** It keeps them all.

**Cost.** None that was measured.

**Test.** `TestADeeperRadiusKeepsARejectedCallerThatHasGivenUp` in `internal/query`, which fails without the fix.
