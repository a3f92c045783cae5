package probe

import (
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/probed"
)

// A seat is a machine with a probe, whose link 1 leads to other machines and link 2 to its guests.
type seat struct {
	*machine
	reporter
}

func newSeat(name, own, guests string) *seat {
	a := newAudit(Config{Source: name}, time.Now().Add(-time.Hour))
	a.answeredSince = a.since
	a.setOwn(prefixes(own))
	return &seat{
		&machine{own: prefixes(own), guests: prefixes(guests), foreignLinks: map[uint32]bool{1: true}},
		reporter{fleet: Fleet{Probed: prefixes("10.0.0.0/8")}, audit: a, lookup: func(e ends) (entry, bool) { return entry{e, e.reversed(), true}, true }},
	}
}

func (s *seat) see(link uint32, opener, callee string) {
	s.appendFlow(nil, &call{opener: socket(opener), dialled: socket(callee), callee: socket(callee), link: link, nanos: time.Now().UnixNano(), protocol: protoTCP}, s.machine)
}

func (s *seat) probe() probed.Probe {
	q := s.audit.query()
	s.audit.sharing.fail()
	return probed.Probe{Source: q.Source, Machine: q.Machine, Since: hop.At(s.audit.since), Reached: hop.At(s.audit.since.Add(time.Minute))}
}

func TestCallsThatASecondProbeReportsAreNoticed(t *testing.T) {
	crowd := func(s *seat, block byte) {
		for i := range maxPassing + 1 {
			s.see(1, netip.AddrFrom4([4]byte{198, block, byte(i >> 8), byte(i)}).String(), "192.0.2.1")
		}
	}
	// Each of these callers is in a block of its own.
	scatter := func(s *seat, first byte) {
		for i := range maxPassingBlocks {
			s.see(1, netip.AddrFrom4([4]byte{first, byte(i >> 8), byte(i), 1}).String(), "192.0.2.1")
		}
	}
	for name, c := range map[string]struct {
		play func(this, other *seat)
		// The other probe has stopped, or makes no progress.
		gone, quiet bool
		want        string
	}{
		"a guest with a probe calls":   {play: func(this, _ *seat) { this.see(2, "10.1.0.2", "192.0.2.1") }, want: "10.1.0.2 may count twice"},
		"an outsider calls it":         {play: func(this, _ *seat) { this.see(1, "192.0.2.1", "10.1.0.2") }, want: "10.1.0.2 may count twice"},
		"a guest with none calls":      {play: func(this, _ *seat) { this.see(2, "10.1.0.3", "192.0.2.1") }},
		"a guest has a gone machine's": {play: func(this, _ *seat) { this.see(2, "10.1.0.2", "192.0.2.1") }, gone: true},
		"a guest's probe is paused":    {play: func(this, _ *seat) { this.see(2, "10.1.0.2", "192.0.2.1") }, quiet: true, want: "10.1.0.2 may count twice"},
		"a call passes one router":     {play: func(this, _ *seat) { this.see(1, "203.0.113.1", "192.0.2.1") }},
		"a crowd does":                 {play: func(this, _ *seat) { crowd(this, 18) }},
		"a standby has a dead router's caller": {quiet: true, play: func(this, other *seat) {
			this.see(1, "203.0.113.1", "192.0.2.1")
			other.see(1, "203.0.113.1", "192.0.2.1")
		}},
		"a call passes two": {want: "203.0.113.1 may count twice", play: func(this, other *seat) {
			this.see(1, "203.0.113.1", "192.0.2.1")
			other.see(1, "203.0.113.1", "192.0.2.1")
		}},
		"two have crowds of their own": {play: func(this, other *seat) {
			crowd(this, 18)
			crowd(other, 19)
		}},
		"two crowds share a caller": {want: "no probe may count twice", play: func(this, other *seat) {
			crowd(this, 18)
			crowd(other, 19)
			this.see(1, "203.0.113.1", "192.0.2.1")
			other.see(1, "203.0.113.1", "192.0.2.1")
		}},
		"one of them has no room for its block": {want: "no probe may count twice", play: func(this, other *seat) {
			scatter(this, 20)
			crowd(other, 19)
			this.see(1, "203.0.113.1", "192.0.2.1")
			other.see(1, "203.0.113.1", "192.0.2.1")
		}},
		"neither has": {want: "no probe may count twice", play: func(this, other *seat) {
			scatter(this, 20)
			scatter(other, 21)
			this.see(1, "203.0.113.1", "192.0.2.1")
			other.see(1, "203.0.113.1", "192.0.2.1")
		}},
		"a caller passes one, and calls the other": {play: func(this, other *seat) {
			this.see(1, "203.0.113.1", "10.0.0.1")
			other.see(1, "203.0.113.1", "192.0.2.1")
		}},
	} {
		this, other := newSeat("this", "10.0.0.1/32", "10.1.0.0/24"), newSeat("other", "10.1.0.2/32", "")
		c.play(this, other)
		// The first answer is from before the other has spoken.
		cluster := fakeCluster{probes: []probed.Probe{other.probe()}}
		cluster.probes[0].Stopped, cluster.probes[0].Quiet = c.gone, c.gone || c.quiet
		_ = this.audit.ask(t.Context(), fakeCluster{age: time.Minute}, false)
		left := this.audit.unasked
		cluster.probes = append(cluster.probes, this.probe())
		this.audit.unasked = left
		_ = this.audit.ask(t.Context(), cluster, false)
		v, _ := this.audit.take(time.Now())
		if noticed := this.audit.query().MissedUntil != 0; noticed != (c.want != "") || noticed != (v.wrong != "") || !strings.Contains(v.wrong, c.want) || api.CheckBlind(v.wrong) != nil {
			t.Errorf("%s: got %+v, and a notice: %v", name, v, noticed)
		}
	}
}

func TestProgressWaitsForOneAnswerAboutAGuest(t *testing.T) {
	s := newSeat("this", "10.0.0.1/32", "10.1.0.0/24")
	s.audit.answeredSince = time.Time{} // It has just started.
	s.see(2, "10.1.0.2", "192.0.2.1")
	later := time.Now().Add(time.Minute)
	for i, cluster := range []fakeCluster{{err: errors.New("away")}, {age: time.Minute}, {}} {
		if _, progress := s.audit.take(later); progress.Equal(later) {
			t.Errorf("progress passes the call before query %d", i)
		}
		_ = s.audit.ask(t.Context(), cluster, false)
	}
	if _, progress := s.audit.take(later); !progress.Equal(later) {
		t.Errorf("progress stays at %v", progress)
	}
}
