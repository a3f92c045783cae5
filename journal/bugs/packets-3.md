# packets-3: looped multicast and broadcast gave `flows_lost`

**Found by** a tester, as packets-3.

**Showed.** One mDNS datagram each 2 s marked every window.

**Cause.** The looped copy comes in on an Ethernet link with no frame. No rule could load its hardware address, so it fell through to the counter for a full gate.

**Fix.** A datagram whose hardware address can't be loaded goes to the gate that needs none.

**Cost.** One more comparison for each UDP packet, not measured.

**Test.** `TestMulticastAndBroadcastAreNeitherCallsNorLosses` in `agent/internal/probe`.
