# cellars-1: a silent lease source had all earlier history deleted

**Found by** a tester, as cellars-1.

**Showed.** A day of history took 40% of `history-budget`. One source was silent for five hours, and the whole day was deleted for good.

**Cause.** `Catalog.Expire` counted drafts, which it may not delete, so it deleted the oldest final hours instead. At the return it also counted the resealed minutes that were past `fine-retention` and only waited for their roll-up.

**Fix.** A file that is kept only for a while costs no hour its place: the budget counts neither. A leader proposes no trim while its view has published less than it has resealed.

**Cost.** During a silence history can take more than its budget. The default `park-budget` follows the free room, so it shrinks as drafts grow. Charging them to one that is set would need the shards to report to control, and was left out.

**Test.** `TestASilenceCostsNoHourThatAPromptSourceWouldKeep` in `internal/count/shard`.
