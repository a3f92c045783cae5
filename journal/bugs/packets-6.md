# packets-6: frames that a switch flooded to a bridging host became failed calls

**Found by** a tester, as packets-6.

**Showed.** Five good calls were final as 15, with 10 failed. Where the hosts' own bridges had forgotten the callee too, 20 datagrams were final as 60.

**Cause.** The IP hooks see a bridged frame before the bridge discards it, which read as a firewall's drop. A frame that the bridge flooded on left by a guest's port, which read as a call to that guest.

**Fix.** For a bridged call of a caller with no probe, the probe looks up the frame's hardware destination in the bridge's table, and remembers that for 10 minutes. An address on the port that the frame came in by is another machine's. If the bridge does not know it, and the probe has not stated the callee, the call is left to the callee's probe, which the audit checks. If the callee is outside `--probed`, there is a notice. `pkttype other` can't tell these frames, since a guest's have it too.

**Cost.** A host with such calls reads its bridges' tables once a second, or up to ten times while frames stray. A call to a guest that its bridge has not heard from since the probe started is missed, with a notice.

**Test.** `TestFramesThatASwitchFloodsAreNoCalls` in `agent/internal/probe`.
