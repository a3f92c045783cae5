# nets-3: captures that were cut at a window's edge made the next tenant a failing callee

**Found by** a tester, as nets-3.

**Showed.** The first capture showed the old pod, and the second the new one's resets. Their caller was failing at the new pod's service.

**Cause.** Captures that share no window were read apart.

**Fix.** They are also read as one if the later goes on with a connection of the earlier, with another pod at an end.

**Cost.** The next group of captures is always in memory beside the current one. A connection that is idle through a whole capture is not followed, and nor is one across two commands.

**Test.** `TestANextTenantIsKnownAcrossACutAtAWindowsEdge` in `internal/tools/records`, which fails without the fix.
