# laps-5: across a cut, the next tenant was the callee of a connection that was already failing

**Found by** a tester, as laps-5.

**Showed.** Ten failed flows were final on an edge that one file does not give.

**Cause.** [The fix of nets-3](nets-3.md) learned no pods from failed windows.

**Fix.** It learns them from any window that changes none.

**Cost.** None. For a FIN, see [laps-6](laps-6.md).

**Test.** `TestAFailingConnectionsPodsAreKnownAcrossACut` in `internal/tools/records`, which fails without the fix.
