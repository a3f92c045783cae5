# frames-9: flooded frames still count where guests are behind a second bridge

**Found by** a tester, as frames-9.

**Showed.** Five good calls were final as 15, with 10 failed.

**Cause.** A frame is checked only if it left by a port of the bridge that it came in by.

**Fix.** None, and none was tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
