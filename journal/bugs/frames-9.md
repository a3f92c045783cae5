# frames-9: flooded frames still count where guests are behind a second bridge

**Found by** a tester, as frames-9.

**Showed.** Five good calls were final as 15, with 10 failed.

**Cause.** A frame is checked only if it left by a port of the bridge that it came in by.

**Fix.** A frame is checked if it left by a port of any bridge. The first bridge's table decides, as before.

**Cost.** None.

**Test.** `TestFrameThatIsFloodedThroughASecondBridgeIsNoCall` in `agent/internal/probe`.
