package probe

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
)

// A machine is what the probe knows of the network around it. It never changes.
type machine struct {
	// own has the machine's addresses, in order. guests has the ranges that can be reached
	// only through it: its containers' and virtual machines'.
	own, guests []netip.Prefix
	// neighbours has the ranges of its Ethernet links, and routed those that lie behind a gateway.
	neighbours, routed []netip.Prefix
	// behindGuests has the single addresses that are routed to a gateway on a veth, as a container's further address is.
	behindGuests []netip.Prefix
	// foreignLinks has the indexes of the links that lead to other machines. Any other is a
	// guest's, which may have come and gone unseen.
	foreignLinks map[uint32]bool
	// relayingLinks has those of bridges on which a guest is the gateway to other machines.
	relayingLinks map[uint32]bool
	// mixedLinks has those of foreign bridges, which may have or have had a guest's port too.
	mixedLinks map[uint32]bool
	// bridges has those that join two or more ports.
	bridges []bridge
	// bridgeOf has the index of each link's bridge, or 0, by its own.
	bridgeOf map[uint32]uint32
	// chained says that a veth joins two of its bridges. A guest there may fall silent before any call has it looked for.
	chained bool
	// tunnelled has its addresses on links that are neither Ethernet nor loopback, as a VPN's.
	tunnelled []netip.Addr
	// broadcasts has the broadcast addresses of its links.
	broadcasts []netip.Addr
	// tunnelPorts are the UDP ports on which it wraps packets for other machines.
	tunnelPorts []uint16
}

type bridge struct {
	name string
	// hooked4 and hooked6 say that it shows its packets to the IP hooks, whatever others do.
	hooked4, hooked6 bool
	// ipv6 says that it has an IPv6 range.
	ipv6 bool
}

func (m *machine) owns(a netip.Addr) bool { return slices.Contains(m.own, api.Range(a)) }

// isBroadcast reports whether a call is a datagram to a link's broadcast address. A /32 may be its own.
func (m *machine) isBroadcast(c *call) bool {
	return c.protocol == protoUDP && slices.Contains(m.broadcasts, c.callee.Addr()) && !m.owns(c.callee.Addr())
}

// guestRange returns the zero Prefix unless a is a guest's.
func (m *machine) guestRange(a netip.Addr) netip.Prefix { return narrowest(m.guests, a) }

func (m *machine) hosts(a netip.Addr) bool { return m.owns(a) || m.guestRange(a).IsValid() }

// bridgesOthers reports whether other machines' frames may cross it as they are.
func (m *machine) bridgesOthers() bool {
	for link, bridge := range m.bridgeOf {
		if bridge != 0 && m.foreignLinks[link] {
			return true
		}
	}
	return false
}

// newestLink returns the greatest index of its links.
func (m *machine) newestLink() (newest uint32) {
	for link := range m.bridgeOf {
		newest = max(newest, link)
	}
	return newest
}

// isNeighbour reports whether no router lies between this machine and an address.
func (m *machine) isNeighbour(a netip.Addr) bool {
	return narrowest(m.neighbours, a).Bits() > narrowest(m.routed, a).Bits()
}

// isBeyond reports whether an address that a link leads to is another machine's.
func (m *machine) isBeyond(link uint32, a netip.Addr) bool {
	return m.foreignLinks[link] || m.relayingLinks[link] && !m.guestRange(a).IsValid()
}

// wraps reports whether a packet is only the outside of a tunnel. The one inside is seen too.
func (m *machine) wraps(e ends) bool {
	return e.protocol == protoUDP && slices.Contains(m.tunnelPorts, e.dst.Port())
}

// isGuestsTunnel reports whether the outside of a tunnel is that of a guest's, whose inside is not seen.
func (m *machine) isGuestsTunnel(p *packet) bool {
	src, dst := p.src.Addr(), p.dst.Addr()
	if m.owns(src) || m.owns(dst) {
		return !m.wraps(p.ends)
	}
	return p.link != 0 && !m.isBeyond(p.link, src) || m.hosts(src) || m.hosts(dst)
}
