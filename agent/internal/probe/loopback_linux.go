package probe

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/google/nftables/expr"
	"github.com/jsimonetti/rtnetlink/v2"
	"golang.org/x/sys/unix"
)

// A process may call a node port at 127.0.0.1, which NAT sends on to a container. The rules leave out
// what stays on loopback, so they first copy such a call after NAT. It is the machine's own call.

// ip daddr 127.0.0.0/8
func (v ipVersion) loopbackDestination() clause {
	return slices.Concat(payload(expr.PayloadBaseNetworkHeader, v.srcOffset+v.addressType.Bytes, uint32(len(v.loopback)), 1), equals(v.loopback...))
}

// beginFromLoopback stands in for the copy of a packet before NAT.
func (p *Probe) beginFromLoopback(first packet) {
	switch {
	case first.kind == translated && first.protocol == protoTCP:
		first.kind = opening
		p.handshakes.open(&first)
	case first.kind == passed:
		first.kind = sample
		p.datagrams.arrive(&first)
	}
}

// nameOpener gives a call from loopback the address by which other machines know this one: that on
// the way to the callee, or for a guest that of the default route.
func (s *survey) nameOpener(c *call, m *machine) (named bool) {
	source := s.sourceTowards(c.callee.Addr())
	if m.guestRange(c.callee.Addr()).IsValid() {
		source = cmp.Or(s.sourceTowards(faraway[source.Is6()]), source)
	}
	c.opener = netip.AddrPortFrom(source, c.opener.Port())
	return source.IsGlobalUnicast()
}

// nameSelfCaller gives the machine's address to its call to a service's address that is bound here, and that NAT leads elsewhere.
// The kernel takes such an address for the source too. The machine's is that for the same network, or else that of the default route.
func (s *survey) nameSelfCaller(c *call, m *machine) {
	bound := c.dialled.Addr()
	if c.link != 0 || c.opener.Addr() != bound || c.callee.Addr() == bound || slices.Contains(m.tunnelled, bound) {
		return
	}
	towards := faraway[bound.Is6()]
	if network := narrowest(m.neighbours, bound); network.IsValid() && !network.IsSingleIP() {
		for towards = network.Addr(); m.owns(towards); {
			towards = towards.Next()
		}
	}
	if own := s.sourceTowards(towards); own.IsGlobalUnicast() {
		c.opener = netip.AddrPortFrom(own, c.opener.Port())
	}
}

// nameCallee gives a call that NAT sent to loopback an address of this machine: the one that was
// dialled, or else that on the way to the opener, as a redirect would.
func (s *survey) nameCallee(c *call, m *machine) (named bool) {
	if m.owns(c.dialled.Addr()) {
		c.callee = c.dialled
		return true
	}
	own := s.sourceTowards(c.opener.Addr())
	if !own.IsGlobalUnicast() {
		own = s.sourceTowards(faraway[c.opener.Addr().Is6()])
	}
	c.callee = netip.AddrPortFrom(own, c.callee.Port())
	return own.IsGlobalUnicast()
}

// faraway has an address that only a default route covers, by whether it is IPv6. Nothing is sent to it.
var faraway = map[bool]netip.Addr{false: netip.MustParseAddr("192.0.2.1"), true: netip.MustParseAddr("2001:db8::1")}

// sourceTowards returns the zero address if there is no route.
func (s *survey) sourceTowards(to netip.Addr) netip.Addr {
	request := &rtnetlink.RouteMessage{Family: unix.AF_INET, DstLength: uint8(to.BitLen()), Attributes: rtnetlink.RouteAttributes{Dst: to.AsSlice()}}
	if to.Is6() {
		request.Family = unix.AF_INET6
	}
	routes, err := s.conn.Route.Get(request)
	if err != nil || len(routes) == 0 {
		return netip.Addr{}
	}
	source, _ := netip.AddrFromSlice(routes[0].Attributes.Src)
	return source.Unmap()
}
