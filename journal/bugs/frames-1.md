# frames-1: outside calls that hung on a bridged container vanished if it was removed within 3 s

**Found by** a tester, as frames-1.

**Showed.** Ten failed calls were missing, with no notice if the address was reused. The fix of packets-6 caused it.

**Cause.** The bridge's table was read only as a call was concluded, and the entry had gone with the port.

**Fix.** It is also read as an outsider's call begins, at most once a second.

**Cost.** A guest that its bridge has known for under a second when the call begins can still be missed.

**Test.** `TestCallThatHangsOnABridgedGuestCountsThoughThatIsRemoved` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). A call that may be a stray is now witnessed, so its source is a possible caller.
