# nets-1: in a capture, open connections that a policy dropped were good calls

**Found by** a tester, as nets-1.

**Showed.** A policy dropped every packet of ten pooled connections for a minute. They were 40 good final flows, with no warning.

**Cause.** A dropped segment with no SYN counted as traffic.

**Fix.** A drop shows that its receiver is cut off from the connection, as a reset shows that its sender has lost it. So one rule judges both: the window fails if that end is the callee, and otherwise makes no flow. Traffic that passes both ways keeps it good.

**Cost.** A stray drop fails a window in which the capture has nothing from the callee. Packets that both ends send, and that are each dropped only on the other's node, still look good.

**Test.** `TestDroppedTrafficAndLoneResetsAreNoGoodCalls` in `internal/tools/records`, which fails without the fix.

A tester of the fix found [reels-5](reels-5.md).
