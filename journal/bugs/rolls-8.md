# rolls-8: a lower `fine-retention` ended an outage's page

**Found by** a tester, as rolls-8.

**Showed.** A gateway had relayed nothing for two hours. With one hour of single windows, its callers looked healthy.

**Cause.** A relay was judged only by the single windows before its last flow.

**Fix.** Without those, it is judged by the counts of the hours before. Those don't show who called just before the stop, so the callers that have left must have made under a tenth of the calls.

**Cost.** If the middlebox tried again, `unrelayed_since` moves to the end of its hour. An outage whose callers have partly given up, or whose relay was pooled, still stops paging once its start is kept only by the hour. Those hours are the same as of a job that ended beside health checks. It gets [a warning](cords-5.md) if the backend has no address.

**Test.** `TestOldHistoryOfMiddleboxesEndsNoOutageAndMakesNoAnswerPartial` in `test/e2e`, which fails without the fix.
