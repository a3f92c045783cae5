package probe

import (
	"net/netip"
	"slices"
)

// A machine is what the probe knows of the network around it.
type machine struct {
	// own has the machine's addresses. guests has the ranges that can be reached only
	// through it: its containers' and virtual machines'.
	own, guests []netip.Prefix
	// attached has every range that it reaches with no gateway, its guests' included.
	attached map[netip.Prefix]bool
	// bridges has those that join two or more ports.
	bridges []bridge
	// tunnelPorts are the UDP ports on which it wraps packets for other machines.
	tunnelPorts []uint16
}

type bridge struct {
	name string
	// hooked4 and hooked6 say that it shows its packets to conntrack, whatever others do.
	hooked4, hooked6 bool
	// ipv6 says that it has an IPv6 range.
	ipv6 bool
}

// wraps reports whether a call is only the outside of a tunnel. The call inside is seen too.
func (m *machine) wraps(c *call) bool {
	return c.protocol == protoUDP && slices.Contains(m.tunnelPorts, c.callee.Port())
}
