# backup-10: a lower budget said 7%, and took 88% of the hours

**Found by** a tester, as backup-10.

**Showed.** With `history-budget` set to just what 8 days took, the command said "the oldest 44 kB or so of the 627 kB". Answers then began 7 days later.

**Cause.** Each shard has an equal share, and answers start at the latest start of any shard. The command added up only the shards' excess bytes, and old hours are small.

**Fix.** From each shard's list of hours, the node works out where that shard would start. It names the time from the present start to the latest of those, and all shards' bytes in it.

Not done: deciding one start from the sum of all shards, which would delete less. A replica applies the budget by itself, so that it bounds its disk whoever leads. The manual now says that the shares are equal.

**Cost.** While final windows have no files yet, as after an import, their size is a generous guess, so the command may name more than goes.

**Test.** `TestALowerBudgetSaysWhereAnswersWillStart` in `internal/node`, and `TestTheInventoryForetellsWhereABudgetPutsTheStart` in `shard`.
