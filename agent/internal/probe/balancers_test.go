package probe

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

const balancer, behindBalancer = "10.9.0.1:443", "10.0.0.2:8443"

// newBalancedSeats returns the machines of a caller and of a backend.
func newBalancedSeats() (caller, callee *seat) {
	caller, callee = newSeat("caller", "10.0.0.1/32", "10.1.0.0/24"), newSeat("callee", "10.0.0.2/32", "")
	caller.fleet.Unprobed, callee.fleet.Unprobed = prefixes("10.9.0.0/24"), prefixes("10.9.0.0/24")
	return caller, callee
}

// shake is a handshake, or with no seq a later packet.
func (s *seat) shake(link uint32, opener, callee string, seq uint32, at time.Time) {
	s.appendFlow(nil, &call{
		opener: socket(opener), dialled: socket(callee), callee: socket(callee), link: link, nanos: at.UnixNano(), protocol: protoTCP, opens: seq != 0, mark: seq,
	}, s.machine)
}

// hearOf has a probe ask about another, and returns its reason and the start of its notice.
func (s *seat) hearOf(t *testing.T, other *seat) (string, int64) {
	_ = s.audit.ask(t.Context(), fakeCluster{probes: []probed.Probe{other.probe()}}, false)
	v, _ := s.audit.take(time.Now())
	return v.wrong, s.audit.missed.first
}

func TestCallsThroughABalancerThatKeepsTheirAddressAreNoticed(t *testing.T) {
	at := time.Now().Add(-2 * sentWithin)
	const backends = 3
	noticed := 0
	for backend := range uint32(backends) {
		caller, callee := newBalancedSeats()
		for seq := uint32(1); seq < 100; seq++ {
			opener := netip.AddrFrom4([4]byte{10, 1, 0, byte(2 + seq%5)}).String()
			if caller.shake(2, opener, balancer, seq, at); seq%backends == backend {
				callee.shake(1, opener, behindBalancer, seq, at)
			}
		}
		if wrong, from := callee.hearOf(t, caller); strings.Contains(wrong, behindBalancer) && from == at.UnixNano() && api.CheckBlind(wrong) == nil {
			noticed++
		}
	}
	if noticed != 1 {
		t.Errorf("%d backends gave a notice, want the one that took the sample", noticed)
	}
}

func TestCallsBesideABalancerAreNotNoticed(t *testing.T) {
	caller, callee := newBalancedSeats()
	at := time.Now().Add(-2 * sentWithin)
	caller.shake(2, "10.1.0.2:40000", balancer, 1, at)
	for seq, opener := range map[uint32]string{2: "10.1.0.2:40000", 1: "10.1.0.3:40000"} {
		caller.shake(2, opener, behindBalancer, seq, at)
		callee.shake(1, opener, behindBalancer, seq, at)
	}
	if wrong, from := callee.hearOf(t, caller); wrong != "" || from != 0 || len(callee.audit.balancers.taken) > 0 {
		t.Errorf("got %q and a notice from %d, and %d samples stay", wrong, from, len(callee.audit.balancers.taken))
	}
}

func TestConnectionThroughABalancerIsNoticedWhileItIsBusy(t *testing.T) {
	caller, callee := newBalancedSeats()
	now := time.Now()
	caller.shake(2, "10.1.0.2:40000", balancer, 1, now.Add(-2*sentWithin))
	callee.shake(1, "10.1.0.2:40000", behindBalancer, 1, now.Add(-2*sentWithin))
	callee.hearOf(t, caller)
	for i, step := range []struct {
		opener  string
		seq     uint32
		noticed bool
	}{{"10.1.0.2:40001", 0, false}, {"10.1.0.2:40000", 0, true}, {"10.1.0.2:40000", 2, false}, {"10.1.0.2:40000", 0, false}} {
		callee.hidden = hidden{}
		if callee.shake(1, step.opener, behindBalancer, step.seq, now); (callee.hidden.reason != "") != step.noticed {
			t.Errorf("step %d: got %q", i, callee.hidden.reason)
		}
	}
}

func TestSamplesOfHandshakesLeaveAQueryWithinItsLimits(t *testing.T) {
	s, _ := newBalancedSeats()
	at := time.Now().Add(-2 * sentWithin)
	for i := range maxSighted {
		s.audit.takeAsUnshared(key{0xfd << 56, uint64(i)}.addr(), at.UnixNano())
		s.shake(2, "10.1.0.2", netip.AddrPortFrom(socket(balancer).Addr(), uint16(i)).String(), 1+uint32(i), at)
		s.shake(1, netip.AddrFrom4([4]byte{10, 2, byte(i >> 8), byte(i)}).String(), "10.0.0.1", 1, at)
	}
	b := s.audit.balancers
	if _, err := wire.ParseProbedQuery(s.audit.query().Append(nil)); err != nil || len(b.sent) != maxSent || len(b.taken) != maxTaken {
		t.Errorf("got %v, with %d and %d samples", err, len(b.sent), len(b.taken))
	}
}
