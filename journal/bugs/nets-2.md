# nets-2: a lone reset made an address's next tenant a caller

**Found by** a tester, as nets-2.

**Showed.** A database reset a dead pod's ten idle connections. The next tenant had ten good final flows.

**Cause.** Nothing answers a reset, so no stray showed beside it.

**Fix.** A connection makes no flow before a window that has more than resets.

**A first attempt** left out every window with only resets. An existing test wants that flow where the same pods had been seen on the connection.

**Cost.** A capture that begins between a SYN and its refusal has no flow for that call, which the capture before it has.

**Test.** `TestDroppedTrafficAndLoneResetsAreNoGoodCalls` in `internal/tools/records`.

A tester of the fix found [reels-3](reels-3.md).
