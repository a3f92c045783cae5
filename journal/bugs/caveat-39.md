# caveat-39: memory rose during a lease source's silence

**Found by** a reading of [three runs](../parking.md#at-the-kestrel-load) of a few minutes, as caveat-39.

**Measured** over [a silence of 20 minutes](../a-nodes-memory.md#what-grew) at 300,000 flows a second. Only the judging node rises, for about a quarter of an hour, until its chain has 32 windows.

**Left.** No silence that long has been run at the full load, where each window is larger. There is no fix, and no test.
