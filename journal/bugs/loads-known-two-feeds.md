# loads-known-two-feeds: one observer's calls count twice under two feed names

**Found by** a reading, and shown by a tester as loads-known-two-feeds.

**Showed.** Five rows, four of which a feed had, were imported under another name. 65 calls counted as 69.

**Cause.** Different feeds add up, and the cluster keeps a digest of each import, not its rows.

**Fix.** Two overlapping cuts of one log share an end of one of them. An import now records a hash of its first and last two flows with source ports, and a new file of another feed that has either pair is refused without `--distinct`.

**Cost.** 32 bytes for each import, and a pass over a new file that shares time with another feed.

**Test.** `TestAnOverlappingCutOfALogIsRefusedUnderAnotherFeed` in `internal/tools/importer`.

**Excerpts from the middle.** An import now records 12 more pairs, evenly spaced, so a tenth of it is known wherever it lies. That costs 128 bytes for each import, and a pass over at most 12 batches. The test is `TestATenthOfALogIsRefusedUnderAnotherFeedWhereverItLies`, which fails without it. The script's 4 rows of 30 were then refused, so it now takes 4 of 300.

**Left.** A shorter excerpt, or one shared row, would take a hash of every row. Rows with no source port allow no rule: a log that is cut in two overlapping files, and two machines behind one address that each log a call in the same second, give the same files and commands.
