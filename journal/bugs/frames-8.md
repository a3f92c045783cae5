# frames-8: flooded frames double the calls to a guest that has moved away

**Found by** a tester, as frames-8.

**Showed.** 20 datagrams were final as 40, from 5 to 10 minutes after the move.

**Cause.** A station is remembered for 10 minutes, so that calls to a guest that has gone still count as failed.

**Fix.** The old host's bridge learns of the move from the guest's first broadcast, and knows it for 5 minutes, but the probe read its table only as calls came. Once it has read that table, it now does so every 5 s. If a station's port has been gone for a minute and nothing has shown where it went, its calls get `probe_blind`.

**Not fixed.** The old host can't tell a guest that moved without a broadcast from one that is gone. Those calls still count there, with that notice.

**Cost.** One reading of the bridges' tables each 5 s, on a host that has had an outsider's bridged call.

**Test.** `TestGuestThatHasMovedAwayIsNotCalledHereOnceTheBridgeForgetsIt` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
