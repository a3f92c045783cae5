package probe

import (
	"net"
	"net/netip"

	"github.com/leasemap/leasemap/agent/internal/netns"
)

// A loopbackTrial is what is known of trying conntrack with a datagram over loopback, in one IP version.
type loopbackTrial struct {
	// exempt says that such a datagram had no entry while a handshake had one, and compared that this is up to date.
	exempt, compared bool
}

// checkTracking gives a notice for a datagram that has no direction since conntrack is off for its IP version.
//
// The kernel does not say so, and entries from before may stay for days. A firewall may also exempt some calls. So if the
// latest datagram has no entry, the probe tries one of its own. A handshake needs none, and a long connection reports its own loss.
func (p *Probe) checkTracking() {
	for i, loopback := range [...]netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback()} {
		latest, trial := p.found.latest[i], &p.trials[i]
		fails := func() bool {
			own, err := p.sendToItself(loopback)
			return err == nil && !p.isTracked(own)
		}
		if !trial.compared && latest.handshake != (ends{}) && p.isTracked(latest.handshake) {
			trial.exempt, trial.compared = fails(), true
		}
		if !trial.exempt && latest.datagram != (ends{}) && !p.isTracked(latest.datagram) && fails() {
			p.found.doubt.say("conntrack is off for calls such as that to %s, so some UDP has no direction; a firewall rule that uses conntrack turns it on for its IP version", latest.datagram.dst.Addr())
			trial.compared = false
		}
	}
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
