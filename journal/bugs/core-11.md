# core-11: a node that heard its peers but could not reach them stayed ready

**Found by** a tester, as core-11.

**Showed.** It gave 503 to every batch, and 200 to `/readyz`.

**Cause.** The fix of [history-2](history-2.md) went only by what the node hears.

**Fix.** A node that the roster has as silent is cut off too.

**Cost.** A node that only the roster's leader can't hear sends its clients away.

**Test.** `TestANodeIsCutOffInAnEvenSplitOrIfNobodyHearsIt` in `internal/serve/httpapi`.
