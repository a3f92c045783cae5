package probe

import (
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
	switch first.kind {
	case translated:
		first.kind = opening
		p.handshakes.open(&first)
	case passed:
		first.kind, first.query = sample, false // A DNS answer would be on loopback again when it is copied.
		p.datagrams.arrive(&first)
	}
}

// nameOpener gives a call from loopback the address that this machine has on the way to the callee.
func (s *survey) nameOpener(c *call) (named bool) {
	callee := c.callee.Addr()
	request := &rtnetlink.RouteMessage{Family: unix.AF_INET, DstLength: uint8(callee.BitLen()), Attributes: rtnetlink.RouteAttributes{Dst: callee.AsSlice()}}
	if callee.Is6() {
		request.Family = unix.AF_INET6
	}
	routes, err := s.conn.Route.Get(request)
	if err != nil || len(routes) == 0 {
		return false
	}
	source, _ := netip.AddrFromSlice(routes[0].Attributes.Src)
	c.opener = netip.AddrPortFrom(source.Unmap(), c.opener.Port())
	return source.IsGlobalUnicast()
}
