# wires-10: a guest's tunnel had no notice on a bridging host, or beside the host's own on that port

**Found by** a tester, as wires-10.

**Showed.** Two guests made 20 calls inside their VXLAN tunnel. The window had no edge and no notice.

**Cause.** The notice went by the guests' ranges, of which a bridge with a network card has none. And any packet to the port of one of the machine's tunnels was taken for that tunnel's.

**Fix.** A tunnel is the machine's only if one of its ends is. Any other gives the notice if it came in by a guest's link, or has an end in a guest's range.

**Cost.** None.

**Test.** `TestGuestsTunnelIsNamedWhateverLinksItsHostHas` in `agent/internal/probe`.
