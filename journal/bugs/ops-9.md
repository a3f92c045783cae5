# ops-9: a node that was down while `history-budget` was lowered and raised kept the deleted hours

**Found by** a tester, as ops-9.

**Showed.** The nodes answered 40,000, 40,000 and 124,000 flows for all history. When one of the third's extra files was damaged, no peer had it, and the cluster stayed unhealthy.

**Cause.** Each replica trims by the budget of the moment, and nothing recorded what the others had deleted. Retention does not have the mistake, since control records `DeletedBefore`.

**Fix.** A shard's leader logs how far the budget has moved its start, and every replica follows.

Replaying the old budget on the returning node was rejected. Its files differ from what the others had then, so it could delete hours that they kept.

**Cost.** A new kind of entry in a shard's log, of a few bytes for each hour that the budget takes.

**Left.** If the replica that was away leads before any trim is logged, the trim waits until one that has made it leads.

**Test.** `TestANodeThatMissedALowerBudgetKeepsNoMoreThanTheOthers` in `internal/node`. It fails without the fix.

**Since 0.5.1** nothing is left: the leader only proposes a trim, and the budget deletes only what a trim in the log names. A shard with no leader deletes nothing for its budget. The fix is from the work that was set aside. `TestNoReplicaDeletesForABudgetWhatTheLogHasNot` in `internal/count/shard` fails without it.
