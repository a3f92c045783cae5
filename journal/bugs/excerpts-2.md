# excerpts-2: a rotated capture's calls were dropped

**Found by** a tester, as excerpts-2.

**Showed.** 3 flows of 10 were in, with exit 0.

**Cause.** The second capture had no flows alone, so the parts were sent in place of the joined file.

**Fix.** That is refused if the joined file has more flows than its parts.

**Test.** `TestACaptureThatNeedsAnImportedOneIsNotDropped`.
