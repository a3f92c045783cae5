# taps-9: outside calls that hang on a silent guest behind a second bridge are missed

**Found by** a tester, as taps-9.

**Showed.** Three hung calls to a guest that the bridges had aged out gave no edge, and a misleading `probe_blind`.

**Cause.** A regression from 0c612d73. They were taken for flooded frames, since the probe read no bridge's table until an outsider had called.

**Fix.** Where a veth joins two bridges, it reads their tables from the start.

**Not fixed.** A guest that was aged out before the probe began, or over 10 minutes ago, is still unknown, with a notice.

**Cost.** One reading in 5 s on such machines. Not measured.

**Test.** `TestCallThatHangsOnAGuestBehindASecondBridgeCountsThoughThatHasAged` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
