# fleets-4: the wait for a late probe spreads one missed call's notices over every window of the wait

**Found by** a tester, as fleets-4.

**Showed.** Three calls in one window, from a machine with no probe, marked all 9 windows that leases had held. Before the fix of old-11 it was the first 4.

**Cause.** By reading, the loss and the blindness cover the whole jump of progress when the wait ends.

**Fix.** If an address's calls ended over 30 s before such a wait does, the probe sends only their own time, and holds its progress until the cluster has stored that. It names the address once its progress has caught up.

**Cost.** Those calls' windows have `flows_lost` alone, as do those of [old-11](old-11.md), which stays open. `probe_blind` is on the one or two windows in which the address is named.

**Not fixed.** A probe that is stopped during the wait: see [taps-7](taps-7.md).

**Test.** `TestCallThatWasMissedBeforeAWaitMarksOnlyItsOwnTime` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). The fix and the tests above describe the code before that.
