package probe

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

func (s *seat) see(link uint32, opener, dialled, callee, exit string, at time.Time) {
	s.appendRecords(nil, &call{
		opener: socket(opener), dialled: socket(dialled), callee: socket(callee), exit: socket(exit), link: link, nanos: at.UnixNano(), protocol: protoTCP,
	}, s.machine)
}

func TestCallsThatASecondRouterCountsAreNoticed(t *testing.T) {
	const outsider, server = "203.0.113.1", "192.0.2.1"
	called := ago(20)
	pass := func(s *seat, opener string) { s.see(uplink, opener, server, server, opener, called) }
	redirect := func(s *seat, opener string) { s.see(uplink, opener, "192.0.2.9", server, opener, called) }
	masquerade := func(s *seat, opener string) { s.see(uplink, opener, server, server, "10.0.0.1", called) }
	stop := func(s *seat, opener string) {
		s.records(call{opener: socket(opener), dialled: socket(server), callee: socket(server), link: uplink, nanos: called.UnixNano(), failed: true, reach: stoppedHere})
	}
	elsewhere := func(s *seat, opener string) { s.see(uplink, opener, "192.0.2.7", "192.0.2.7", opener, called) }
	visit := func(s *seat, opener string) { s.see(uplink, opener, "10.0.0.1", "10.0.0.1", opener, called) }
	crowd := func(s *seat, block int) {
		for i := range maxPassing + 1 {
			redirect(s, fmt.Sprintf("198.%d.%d.%d", block, i>>8, i&255))
		}
	}
	// Each of these callers is in a block of its own.
	scatter := func(s *seat, block int) {
		for i := range maxPassingBlocks {
			redirect(s, fmt.Sprintf("%d.%d.%d.1", block, i>>8, i&255))
		}
	}
	nothing, none := func(*seat, string) {}, func(*seat, int) {}
	for name, c := range map[string]struct {
		this, other         func(*seat, string)
		thisLoad, otherLoad func(*seat, int)
		quiet               bool
		want                string
	}{
		"a call passes one router":              {redirect, nothing, none, none, false, ""},
		"a crowd does":                          {nothing, nothing, crowd, none, false, ""},
		"one changes its destination":           {redirect, pass, none, none, false, outsider + " may count twice"},
		"one masquerades it":                    {masquerade, pass, none, none, false, outsider + " may count twice"},
		"one stops it":                          {stop, pass, none, none, false, outsider + " may count twice"},
		"two first routers share a caller":      {pass, pass, none, none, false, ""},
		"two take different calls of one":       {masquerade, elsewhere, none, none, false, ""},
		"two gateways masquerade one":           {masquerade, masquerade, none, none, false, ""},
		"a standby has a dead router's caller":  {redirect, redirect, none, none, true, ""},
		"a caller passes one and calls another": {visit, pass, none, none, false, ""},
		"two have crowds of their own":          {nothing, nothing, crowd, crowd, false, ""},
		"two crowds share a caller":             {redirect, pass, crowd, crowd, false, "no probe may count twice"},
		"this one has no room for its block":    {redirect, pass, scatter, crowd, false, "no probe may count twice"},
		"the other has none":                    {masquerade, pass, none, scatter, false, "no probe may count twice"},
		"neither has":                           {redirect, pass, scatter, scatter, false, "no probe may count twice"},
	} {
		this, other := newSeat("10.0.0.1/32", "", "203.0.113.0/24"), newSeat("10.0.0.2/32", "", "203.0.113.0/24")
		c.thisLoad(this, 18)
		c.otherLoad(other, 19)
		c.this(this, outsider)
		c.other(other, outsider)
		cluster := clusterOf(other.audit.probe(), this.audit.probe())
		cluster.probes[0].Quiet, cluster.probes[0].Reached, cluster.probes[1].Source = c.quiet, hop.At(ago(60)), this.audit.Source
		// The first answer is from before the other has spoken.
		wantNotice(t, name, this.audit.after(fakeCluster{age: time.Minute}, cluster), called, c.want)
	}
}

const balancer, behindBalancer = "10.9.0.1:443", "10.0.0.2:8443"

// newBalancedSeats returns the machines of a caller and of a backend.
func newBalancedSeats() (caller, callee *seat) {
	caller, callee = newSeat("10.0.0.1/32", "10.1.0.0/24", ""), newSeat("10.0.0.2/32", "", "")
	caller.fleet.Unprobed, callee.fleet.Unprobed = prefixes("10.9.0.0/24"), prefixes("10.9.0.0/24")
	return caller, callee
}

// shake is a handshake, or with no seq a later packet.
func (s *seat) shake(link uint32, opener, callee string, seq uint32, at time.Time) {
	s.appendRecords(nil, &call{
		opener: socket(opener), dialled: socket(callee), callee: socket(callee), link: link, nanos: at.UnixNano(), protocol: protoTCP, opens: seq != 0, mark: seq,
	}, s.machine)
}

func TestCallsThroughABalancerThatKeepsTheirAddressAreNoticed(t *testing.T) {
	const backends = 3
	at, noticed := ago(30), 0
	for backend := range uint32(backends) {
		caller, callee := newBalancedSeats()
		for seq := uint32(1); seq < 100; seq++ {
			opener := fmt.Sprint("10.1.0.", 2+seq%5)
			if caller.shake(guestLink, opener, balancer, seq, at); seq%backends == backend {
				callee.shake(uplink, opener, behindBalancer, seq, at)
			}
		}
		got := callee.audit.after(clusterOf(caller.audit.probe()), clusterOf())
		if strings.Contains(got.reason, behindBalancer) && got.calls.first == at.UnixNano() && api.CheckBlind(got.reason) == nil && callee.audit.holdsAt(at) {
			noticed++
		}
	}
	if noticed != 1 {
		t.Errorf("%d backends gave a notice, want the one that took the sample", noticed)
	}
}

func TestCallsBesideABalancerAreNotNoticed(t *testing.T) {
	caller, callee := newBalancedSeats()
	at := ago(30)
	caller.shake(guestLink, "10.1.0.2:40000", balancer, 1, at)
	for seq, opener := range map[uint32]string{2: "10.1.0.2:40000", 1: "10.1.0.3:40000"} {
		caller.shake(guestLink, opener, behindBalancer, seq, at)
		callee.shake(uplink, opener, behindBalancer, seq, at)
	}
	if got := callee.audit.after(clusterOf(caller.audit.probe()), clusterOf()); got != (notice{}) || len(callee.audit.passages.taken) > 0 {
		t.Errorf("got %+v, and %d samples stay", got, len(callee.audit.passages.taken))
	}
}

func TestConnectionThroughABalancerIsNoticedWhileItIsBusy(t *testing.T) {
	caller, callee := newBalancedSeats()
	opened := ago(30)
	caller.shake(guestLink, "10.1.0.2:40000", balancer, 1, opened)
	callee.shake(uplink, "10.1.0.2:40000", behindBalancer, 1, opened)
	callee.audit.after(clusterOf(caller.audit.probe()), clusterOf())
	for i, step := range []struct {
		opener  string
		seq     uint32
		noticed bool
	}{{"10.1.0.2:40001", 0, false}, {"10.1.0.2:40000", 0, true}, {"10.1.0.2:40000", 2, false}, {"10.1.0.2:40000", 0, false}} {
		at, want := time.Now(), ""
		if callee.shake(uplink, step.opener, behindBalancer, step.seq, at); step.noticed {
			want = behindBalancer
		}
		wantNotice(t, fmt.Sprint("step ", i), callee.audit.after(clusterOf(caller.audit.probe())), at, want)
	}
}

func TestBalancerGivesANoticeOnlyWhereItHasNoRoute(t *testing.T) {
	for name, c := range map[string]struct {
		then    []fakeCluster
		noticed bool
	}{
		"it has a route":                  {[]fakeCluster{{withRoute: socket(balancer)}, {withRoute: socket(balancer)}}, false},
		"another port has":                {[]fakeCluster{{withRoute: socket("10.9.0.1:80")}}, true},
		"a query is lost":                 {[]fakeCluster{away, {}}, true},
		"a late lease takes it away":      {[]fakeCluster{{withRoute: socket(balancer)}, away, {}}, true},
		"it goes once the calls are sure": {[]fakeCluster{{withRoute: socket(balancer), settled: ago(-3600)}, {}}, false},
	} {
		caller, callee := newBalancedSeats()
		at := ago(30)
		caller.shake(guestLink, "10.1.0.2:40001", "10.9.0.1:80", 2, at)
		caller.shake(guestLink, "10.1.0.2:40000", balancer, 1, at)
		caller.shake(guestLink, "10.1.0.2:40002", "10.9.0.2:443", 3, at)
		callee.shake(uplink, "10.1.0.2:40000", behindBalancer, 1, at)
		if got := callee.audit.after(clusterOf(caller.audit.probe())); got != (notice{}) || !callee.audit.holdsAt(at) {
			t.Errorf("%s: before it has asked, progress goes on or it says %+v", name, got)
		}
		if got := callee.audit.after(c.then...); (got != notice{}) != c.noticed || callee.audit.holdsAt(at) != c.noticed {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestOneCallThroughABalancerIsNoticedAmongManyDirectOnes(t *testing.T) {
	for _, protocol := range []uint8{protoTCP, protoUDP} {
		for balanced := range uint32(50) {
			caller, callee := newBalancedSeats()
			for i := range uint32(50) {
				sent := call{opener: socket("10.1.0.2:40000"), link: guestLink, nanos: ago(30).UnixNano(), protocol: protocol, opens: protocol == protoTCP, mark: 1 + i}
				sent.dialled, sent.callee = socket(behindBalancer), socket(behindBalancer)
				taken := sent
				if taken.link = uplink; i == balanced {
					sent.dialled, sent.callee = socket(balancer), socket(balancer)
				}
				caller.appendRecords(nil, &sent, caller.machine)
				callee.appendRecords(nil, &taken, callee.machine)
			}
			if got := callee.audit.after(clusterOf(caller.audit.probe()), clusterOf()); !strings.Contains(got.reason, behindBalancer) {
				t.Errorf("protocol %d, call %d: got %+v", protocol, balanced, got)
			}
		}
	}
}

func TestNamesOfCallsLeaveAQueryWithinItsLimits(t *testing.T) {
	s, _ := newBalancedSeats()
	at := ago(30)
	for i := range maxAudited {
		s.audit.assume(isUnshared, key{0xfd << 56, uint64(i)}.addr(), at.UnixNano())
		s.shake(guestLink, "10.1.0.2", netip.AddrPortFrom(socket(balancer).Addr(), uint16(i)).String(), 1+uint32(i), at)
		s.shake(uplink, fmt.Sprintf("10.2.%d.%d", i>>8, i&255), "10.0.0.1", 1, at)
	}
	ps := s.audit.passages
	q, _, _ := s.audit.query()
	if _, err := wire.ParseProbedQuery(q.Append(nil)); err != nil || len(ps.sent) != maxSent || len(ps.taken) != maxTaken {
		t.Errorf("got %v, with %d and %d samples", err, len(ps.sent), len(ps.taken))
	}
}

// The two probes sample different packets. A second connection may have the same source port.
func TestConnectionThroughABalancerIsNoticedThoughNoProbeSawItOpen(t *testing.T) {
	for backendSeq, want := range map[uint32]bool{0x12340000: true, 0x56340000: false} {
		caller, callee := newBalancedSeats()
		sample := func(s *seat, link uint32, to string, seq uint32) {
			var found findings
			asks := ends{protoTCP, socket("10.1.0.2:40000"), socket(to)}
			rs := newRepeats(&found, func(ends) (entry, bool) { return entry{asks, asks.reversed(), true}, true }, DefaultSweep)
			rs.sample(&packet{after: ago(30), ends: asks, link: link, seq: seq, ack: 0x9a000000 + seq&0xffff})
			rs.sample(&packet{after: ago(30), ends: asks.reversed()})
			s.appendRecords(nil, &found.calls[0], s.machine)
		}
		sample(caller, guestLink, balancer, 0x12345678)
		sample(callee, uplink, behindBalancer, backendSeq)
		if got := callee.audit.after(clusterOf(caller.audit.probe()), clusterOf()); strings.Contains(got.reason, behindBalancer) != want {
			t.Errorf("with the number %x, got %+v", backendSeq, got)
		}
	}
}
