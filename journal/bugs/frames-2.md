# frames-2: a guest's last calls vanished when its hardware address moved to another host

**Found by** a tester, as frames-2.

**Showed.** Ten failed calls were missing, with no notice. The fix of packets-6 caused it.

**Cause.** A call was judged by where its callee was 1 to 3 s later.

**Fix.** A call from before the reading that first showed the move gets a notice, since it may have come before the move or after it.

**Cost.** Those calls are still missing.

**Test.** `TestLastCallsOfAGuestThatMovesAwayAreNoticed` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). A call that may be a stray is now witnessed, so its source is a possible caller.
