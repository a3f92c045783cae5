# packets-13: a subnet broadcast from a machine with no probe gave notices

**Found by** a tester, as packets-13.

**Showed.** Each probe that heard it said `flows_lost` and `probe_blind`.

**Cause.** A subnet's broadcast address looks like any other, so the datagram was left to its sender's probe.

**Fix.** The rules copy no datagram that came as a broadcast. One that a probed machine's own process sends to its subnet still shows as a call to that address.

**Cost.** One more comparison for each UDP packet, not measured.

**Test.** `TestMulticastAndBroadcastAreNeitherCallsNorLosses` in `agent/internal/probe`.

**Since 0.5.1.** The routing table names the broadcast addresses, so a machine's own broadcasts are left out too.
