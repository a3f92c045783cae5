# nets-3: captures that were cut at a window's edge made the next tenant a failing callee

**Found by** a tester, as nets-3.

**Showed.** The first capture showed the old pod, and the second the new one's resets. Their caller was failing at the new pod's service.

**Cause.** Captures that share no window were read apart.

**Fix.** Each group of captures passes its connections' last pods on to the next.

**A first attempt** read such captures as one. A tester found, as reels-1 and reels-2, that it took ten times the memory, that the time between them then passed for watched, and that a node which one lacked lost its notice.

**Cost.** About 100 bytes for each connection of a group. It caused [reels-4](reels-4.md). A connection is not followed across two commands. For one that is idle through a capture, see [wharfs-7](wharfs-7.md).

**Test.** `TestANextTenantIsKnownAcrossACutAtAWindowsEdge` in `internal/tools/records`, which fails without the fix.
