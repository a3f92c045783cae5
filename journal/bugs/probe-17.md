# probe-17: an overlay in another namespace was drawn in place of its calls

**Found by** a tester, as probe-17.

**Showed.** With a VXLAN link moved into another namespace, the map had calls each way between the machines, none between the containers, and no notice.

**Cause.** The probe knew only the ports of its own namespace's tunnels.

**Fix.** It also knows a VXLAN or Geneve header on the usual ports, and leaves such a packet out. If the tunnel ends on this machine it says `probe_blind`. The calls inside can't be had: they pass no hook of this namespace, and only one wrapped packet in a sweep is copied.

**Cost.** A machine with such an overlay has a notice while that carries packets.

**Test.** `TestTunnelOfAnotherNamespaceIsNoCallAndIsNamed`.
