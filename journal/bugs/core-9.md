# core-9: in an even split, the side without control stayed ready

**Found by** a tester, as core-9.

**Showed.** Two of four nodes refused every lease request, and their `/readyz` was 200.

**Cause.** The fix of [history-2](history-2.md) took exactly half for enough.

**Fix.** Without news of control, a node needs a majority.

**Cost.** None.

**Test.** `TestANodeIsCutOffInAnEvenSplitOrIfNobodyHearsIt` in `internal/serve/httpapi`.
