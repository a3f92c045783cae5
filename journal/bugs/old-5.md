# old-5: one large answer killed a node

**Found by** a reading of the journal, as old-5.

**Showed.** A node with 768 MiB was asked for all of 2.25 million edges, and was killed.

**Cause.** Memory was checked only before a question began. Nothing bounded its rows or its time, and it went on after its asker had left.

**Fix.** Each question has a turn, with the memory that is spare below seven eighths of the limit, and 18 s. Shards stop adding rows at the turn's bound, or when all who asked have left, and keep no digest of such a reading. The asker charges each part to a count that all turns share. A turn that is over gets 429 or 503, never a shorter answer. A shard that reads for another node also keeps to its own memory, and to 10 s. The memory in use is known only as of the last collection, and includes pools, so refusals were at first followed by more refusals. A refusal now has it measured again, at most once in 5 s.

**Left.** A reading that questions share, of the whole graph or of a middlebox, keeps its bounds but outlasts its asker. So does one on another node. `/v1/services` and `/v1/whois` read no shard, and have no turn.

**Cost.** The bytes for a row are cautious, so some answers that would have fitted are refused: see [old-4](old-4.md). A question and a part each have one more field.

**Test.** `TestAnAnswerThatDoesNotFitInMemoryIsRefused` and `TestAQuestionStopsReadingWhenItsAskerLeavesOrItsTimeIsUp` in `internal/query`, `TestAReadingGivesUpAtItsBoundsAndLeavesNoWrongDigest` in `internal/count/shard`, and `TestAnAnswerIsAbandonedOnceAllWhoAskedHaveLeft` in `internal/serve/httpapi`. Each fails without the fix.
