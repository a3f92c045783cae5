package probe

import (
	"net"
	"net/netip"

	"github.com/leasemap/leasemap/agent/internal/netns"
)

// checkTracking reports whether conntrack is off for an IP version that has calls. The kernel does not say, but calls then leave no entries.
//
// Entries from before may stay for days, and a firewall may exempt some calls. So if the latest has none, the probe tries one of its own.
func (p *Probe) checkTracking(entries int) (off bool) {
	for i, loopback := range [...]netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback()} {
		latest, wasOff := p.found.carried[i], p.untracked[i]
		if p.found.carried[i] = (ends{}); latest == (ends{}) && !wasOff {
			continue
		}
		if p.untracked[i] = entries == 0; entries > 0 && (wasOff || !p.isTracked(latest)) {
			own, err := p.sendToItself(loopback)
			p.untracked[i] = err == nil && !p.isTracked(own)
		}
		off = off || p.untracked[i]
	}
	return off
}

func (p *Probe) isTracked(e ends) bool {
	_, found := p.tracker.lookUp(e)
	return found
}

// sendToItself sends an empty datagram over loopback, and returns its ends.
func (p *Probe) sendToItself(loopback netip.Addr) (sent ends, err error) {
	err = netns.Do(p.Namespace, func() error {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
		if err != nil {
			return err
		}
		defer conn.Close()
		own := netip.AddrPortFrom(loopback, conn.LocalAddr().(*net.UDPAddr).AddrPort().Port())
		sent = ends{protoUDP, own, own}
		_, err = conn.WriteToUDPAddrPort(nil, own)
		return err
	})
	return sent, err
}
