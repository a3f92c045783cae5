package probe

import (
	"fmt"
	"net/netip"
	"time"
)

// The gate knows a datagram's sender by its socket and its hardware address. An address's next tenant may have both
// of the last one's. Only its link is new, and no rule at the IP hooks can read a bridge's port. So until the gate
// opens nothing shows whether that tenant has sent, and the probe says so.

// A tenant is a guest that has sent a datagram from a fixed port.
type tenant struct {
	link     uint32
	address  netip.Addr
	hardware [6]byte
}

// noteTenant takes a sample, which has shut its sender's gate.
func (p *Probe) noteTenant(sample *packet, m *machine) {
	if from := sample.src; sample.protocol == protoUDP && !sample.query && from.Port() < ephemeralPorts && sample.sentFrom != [6]byte{} &&
		!m.isBeyond(sample.link, from.Addr()) && len(p.tenants) < maxRemembered {
		p.tenants[tenant{sample.link, from.Addr(), sample.sentFrom}] = sample.at
	}
}

// checkTenants gives a notice for the time in which a tenant that is gone has kept the gate shut for its successor.
func (p *Probe) checkTenants(m *machine) {
	now := time.Now()
	for t, shut := range p.tenants {
		if _, linked := m.bridgeOf[t.link]; !linked && p.hasSuccessor(t, m, now) {
			p.audit.note(interval{shut.UnixNano(), now.UnixNano()}, fmt.Sprintf(sameTenant, t.address))
		}
		if now.Sub(shut) > p.Sweep {
			delete(p.tenants, t)
		}
	}
}

// hasSuccessor reports whether the kernel has heard a tenant's hardware address on a newer link.
func (p *Probe) hasSuccessor(t tenant, m *machine, now time.Time) bool {
	if p.neighbours.read.Before(now) {
		p.neighbours.reread(p.survey.conn)
		p.stations.reread(p.survey.conn, m)
	}
	for n, hardware := range p.neighbours.known {
		if n.address == t.address && hardware == t.hardware && n.link > t.link {
			return true
		}
	}
	for s, w := range p.stations.known {
		if s.address == t.hardware && w.port > t.link {
			return true
		}
	}
	return false
}
