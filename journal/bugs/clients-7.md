# clients-7: Hubble's lost events marked the wrong windows

**Found by** a tester, as clients-7.

**Showed.** Events lost at 55 s of a 60 s capture marked only its first two windows.

**Cause.** The whole count went on the file's first batch, and a notice ends at its batch's newest flow.

**Fix.** A source of its own reports the loss over the file's whole span. Hubble says when it noticed a loss, not when that was, so a narrower notice would be a guess.

**Cost.** One more source for each such file.

**Test.** `TestEventsThatHubbleLostMarkTheWindowsOfAllItsBatches` in `test/e2e`, which fails without the fix.
