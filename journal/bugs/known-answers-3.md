# known-answers-3: `explain` denied the edge of a rejected caller

**Found by** a reading, and shown by a tester as known-answers-3.

**Showed.** It said that there was no such edge for a caller whose calls were all rejected at a front.

**Cause.** It looked only at edges, and found the failures last.

**Fix.** It says where the calls were rejected, and samples those. The fix is from the work that was set aside.

**Cost.** None.

**Test.** `TestARejectedOnlyCallerIsExplainedByItsRejectedCalls` in `internal/query`, which fails without the fix.
