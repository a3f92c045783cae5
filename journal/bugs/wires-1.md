# wires-1: a pod's calls vanished for minutes after its address had left a probed machine

**Found by** a tester, as wires-1.

**Showed.** A pod with a route of its own made one call and was deleted. Its address went to a machine in `--probed` with no probe. Its 20 calls from there were missing, with no notice.

**Cause.** A range stayed stated for 200 s after its last call, for the probes that ask late, and a statement had no end.

**Fix.** A stated range whose route has gone carries an end: 4 s after that, or after its last call. Later calls that are left to it get `flows_lost`. The end is dropped when the route is back.

**Rejected.** Stating the range for a shorter time. A probe that asks late would take its true calls for missed.

**What stays.** A guest that has no route of its own, as on a bridge with a network card, is still stated for 200 s after it has moved. Ending its statement whenever it is idle would race with its next call.

**Cost.** A new entry in a machine's description, which a node of 0.4.0 takes for an address that nobody has. One more query when a stated route goes or comes back.

**Test.** `TestAuditFindsTheCallsOfAnAddressThatHasLeftItsProbe` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

**Since 0.5.1.** A guest with no route is stated only for as long as its link exists. `TestAuditFindsTheCallsOfABridgedGuestThatHasMoved` shows it.
