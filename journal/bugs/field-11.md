# field-11: a file of undirected flows was refused if both ends sent

**Found by** a tester, as field-11.

**Showed.** The error said that replies would be drawn as calls.

**Cause.** The check for replies counted undirected rows, which are drawn as no call.

**Fix.** It skips them.

**Cost.** None.

**Test.** `TestRowsThatShowNoOpenerAreDrawnAsNoCall` in `internal/tools/records`.
