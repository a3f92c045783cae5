# laps-6: a dropped FIN hid a connection's outage

**Found by** a tester, as laps-6.

**Showed.** A client's requests were dropped for 51 s, and so was its FIN. There was no flow, failure or warning. And after a FIN in one capture, a reset in the next failed a healthy service.

**Cause.** Any FIN counted as closing the connection, and captures passed on only their pods.

**Fix.** After a FIN that was dropped, the caller's dropped data still fails a window. A dropped FIN or reset alone does not, since its peer may have gone. One function follows a connection's windows, within a capture and from one to the next.

**Cost.** None measured. A FIN is still unknown to a command that lacks its capture.

**Test.** `TestDroppedTrafficAndLoneResetsAreNoGoodCalls` and `TestAnOpenConnectionGivesTheSameFlowsWhereverItsCaptureIsCut` in `internal/tools/records`, which fail without the fix.
