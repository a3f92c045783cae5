# sirens-3: a healthy pool paged once it was older than `fine-retention`

**Found by** a tester of the fixes that keep a middlebox's outage for longer, which caused it. See [sirens-1](sirens-1.md).

**Showed.** A critical page for a gateway's healthy backend.

**Cause.** Two bursts were spread over the time between them.

**Fix.** The relay needs a third of its edges' rate.

**Cost.** A pooled relay's real outage stops paging at that age ([rolls-8](rolls-8.md)).

**Test.** `TestOldHistoryOfMiddleboxesEndsNoOutageAndMakesNoAnswerPartial` in `test/e2e`, whose story fails without the fix.
