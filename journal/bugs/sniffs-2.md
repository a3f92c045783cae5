# sniffs-2: an export that lacked held calls settled them

**Found by** a tester, as sniffs-2.

**Showed.** A job exported the last minutes of a log with `--more --skip-covered`. One run began 10 s into the held calls, and exited with 0. The final windows had 880 of 900 calls, and no notice.

**Cause.** An export stood in for the held rows if it had as many at their times. Rows that had reached the collector late made up for those that it lacked.

**Fix.** It must also have the first and last held row in the log's order, eleven evenly spaced between, and rows at the least and the greatest held time.
So an export that begins too late or ends too soon is refused, whether it is cut by time or by arrival. The refusal says from when it is needed.
The hashes go in the origin's `middle`, which held records left empty, so no format changes. A record of 0.6.0 is checked by its first row and its two times.

**Cost.** 128 bytes in a held record. An export that writes the held rows otherwise, as with rounded times, is now refused.

**Its remainder** was an export with both ends, a hole of under a twelfth of the held rows, and as many late rows. A sum of the held rows can't show that they are among others, and wanting exactly those would refuse every log with late rows.
From cluster version 9 on, a held record has a sketch: the first bits of every row's hash, in at most 64 KiB. Each must have a row of its own in the export.
Up to 16,000 held rows that is 32 bits, and more rows get fewer. A missing row then passes only if a late one has the same bits, and a hole only if each of its rows does.
Keeping whole hashes of a sample was not built: with 60,000 held rows it misses three of four single rows.

**Test.** `TestAnExportWithAHoleOfOneRowDoesNotSettleTheHeldOnes`, `TestASketchFitsAndShowsAHoleAtAnySize`, `TestLateRowsDoNotMakeUpForHeldOnesThatAnExportLacks` and `TestAnExportThatBeginsLateLosesNoHeldCall` in `internal/tools/importer`.
