# packets-17: any two routers with over 256 outside callers marked their windows

**Found by** a tester, as packets-17.

**Showed.** Two sites shared no caller, callee or link. Their counts were exact, with `flows_lost` and `probe_blind`.

**Cause.** Past 256 openers, a router stated one address for all the rest, and so matched any other that did.

**Fix.** It states a stand-in for each further opener's /24 or /64, and that one address only past 768 blocks. Two routers that pass on the same call still always match. A sample of the openers was rejected, since it would miss a few shared ones in silence. So was stating the blocks as ranges, which would match guests inside them.

**Not fixed.** Two busy routers still get the notice if their further callers share a block, or if each has callers in over 768 blocks. A description has no room to tell those apart.

**Cost.** A busy router's description grows by up to 14 KB.

**Test.** `TestCallsThatASecondProbeReportsAreNoticed`, where two routers have crowds of their own.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). Routers choose by one rule on the addresses, and state no callers, which replaces this fix and what it left.
