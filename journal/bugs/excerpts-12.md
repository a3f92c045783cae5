# excerpts-12: two sound logs were refused even with `--distinct`

**Found by** a tester, as excerpts-12.

**Showed.** One connection's last two requests lay on either side of the cut, in one whole second.

**Cause.** The first file's other uses of those ports can't be seen, and the row was taken for a certain repeat.

**Fix.** It is a doubt, which `--distinct` settles.

**Test.** `TestLogsWithAnEqualRowInTheSecondOfTheirCutMayBeCalledDistinct`.
