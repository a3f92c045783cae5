package probe

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/announce"
)

// A yard has several probes' peers around a real board, with a clock of its own.
type yard struct {
	t      *testing.T
	now    time.Time
	board  *announce.Board // Nil while the cluster is away.
	probes []*yardProbe
	// reports has "SOURCE: OPENER -> CALLEE" for each flow.
	reports []string
}

type yardProbe struct {
	*peers
	y *yard
	// masquerades says that its conntrack hides every opener.
	masquerades, cutOff bool
}

func newYard(t *testing.T) *yard {
	return &yard{t: t, now: time.Unix(1_800_000_000, 0), board: announce.NewBoard(1)}
}

func (y *yard) add(source string, scope api.Scope, own string, guests ...string) *yardProbe {
	p := &yardProbe{y: y}
	p.peers = newPeers(Config{Source: source, Scope: scope}, machineWith(own, guests...), func(e ends) (entry, bool) {
		if p.masquerades {
			e.src = netip.AddrPortFrom(netip.MustParseAddr(own), 1)
		}
		return entry{reply: e.reversed(), directed: true}, true
	}, y.now)
	y.probes = append(y.probes, p)
	return p
}

func machineWith(own string, guests ...string) *machine {
	m := &machine{own: []netip.Prefix{api.Range(netip.MustParseAddr(own))}, attached: map[netip.Prefix]bool{}}
	for _, text := range guests {
		m.guests = append(m.guests, netip.MustParsePrefix(text))
		m.attached[netip.MustParsePrefix(text)] = true
	}
	return m
}

func (p *yardProbe) sees(opener, dialled, callee string) {
	at := func(ip string) netip.AddrPort { return netip.AddrPortFrom(netip.MustParseAddr(ip), 80) }
	p.hold(call{opener: at(opener), dialled: at(dialled), callee: at(callee), nanos: p.y.now.UnixNano(), protocol: protoTCP}, p.y.now)
}

func (y *yard) pass(d time.Duration) {
	for end := y.now.Add(d); y.now.Before(end); {
		y.now = y.now.Add(250 * time.Millisecond)
		for _, p := range y.probes {
			p.step()
		}
	}
}

func (p *yardProbe) step() {
	if y := p.y; y.board != nil && !p.cutOff {
		request := p.request()
		answer, refusal := y.board.Exchange(request, y.now)
		if refusal != nil || request.Check() != nil {
			y.t.Fatal(refusal, request.Check())
		}
		p.hear(answer, y.now)
	}
	flows, _, complete := p.release(nil, p.y.now, false)
	p.forget(complete, p.y.now)
	for _, f := range flows {
		p.y.reports = append(p.y.reports, p.source+": "+f.Src.Addr().String()+" -> "+f.Dst.Addr().String())
	}
}

func (y *yard) wantAfter(d time.Duration, want ...string) {
	y.t.Helper()
	y.pass(d)
	if slices.Sort(y.reports); !slices.Equal(y.reports, want) {
		y.t.Errorf("got %q, want %q", y.reports, want)
	}
	y.reports = nil
}

const soon = 5 * time.Second

func TestOutsidersCallThroughAProbedRouterCountsOnce(t *testing.T) {
	y := newYard(t)
	router, b := y.add("router", api.Scope{}, "192.168.0.1"), y.add("b", api.Scope{}, "192.168.0.2", "10.2.0.0/24")
	router.sees("203.0.113.5", "10.2.0.9", "10.2.0.9")
	b.sees("203.0.113.5", "10.2.0.9", "10.2.0.9")
	y.wantAfter(soon, "b: 203.0.113.5 -> 10.2.0.9")

	router.masquerades = true // As for a node port.
	router.sees("203.0.113.5", "192.168.0.1", "10.2.0.9")
	b.sees("192.168.0.1", "10.2.0.9", "10.2.0.9")
	y.wantAfter(soon, "router: 203.0.113.5 -> 10.2.0.9")

	router.sees("203.0.113.5", "198.51.100.1", "198.51.100.1")
	y.wantAfter(soon, "router: 203.0.113.5 -> 198.51.100.1")
}

func TestSharedLinkIsNobodysGuests(t *testing.T) {
	y := newYard(t)
	// Each has a veth to the other and no gateway, so each takes the link for its guests'.
	a, b := y.add("a", api.Scope{}, "192.168.0.1", "192.168.0.0/24"), y.add("b", api.Scope{}, "192.168.0.2", "192.168.0.0/24")
	y.pass(soon)
	a.sees("192.168.0.1", "192.168.0.2", "192.168.0.2")
	b.sees("192.168.0.1", "192.168.0.2", "192.168.0.2")
	b.sees("192.168.0.9", "192.168.0.2", "192.168.0.2")
	y.wantAfter(soon, "a: 192.168.0.1 -> 192.168.0.2", "b: 192.168.0.9 -> 192.168.0.2")

	a.machine.guests = nil // It has a gateway now.
	a.setMachine(a.machine, y.now)
	a.sees("192.168.0.9", "192.168.0.1", "192.168.0.1")
	y.wantAfter(soon, "a: 192.168.0.9 -> 192.168.0.1")
}

func TestPublishedPortFollowsItsContainer(t *testing.T) {
	y := newYard(t)
	a, b := y.add("a", api.Scope{}, "192.168.0.1", "10.1.0.0/24"), y.add("b", api.Scope{}, "192.168.0.2", "10.2.0.0/24")
	y.pass(soon)
	for _, backend := range []string{"10.2.0.5", "10.2.0.6", "192.168.0.2"} {
		a.sees("10.1.0.7", "192.168.0.2", "192.168.0.2")
		b.sees("192.168.0.1", "192.168.0.2", backend)
		y.wantAfter(soon, "a: 10.1.0.7 -> "+backend)
	}
}

func TestBackendInAnotherNetworkIsNotTakenForOurs(t *testing.T) {
	y, pods := newYard(t), []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	a := y.add("a", api.Scope{Network: "east", Local: pods}, "192.168.0.1", "10.1.0.0/24")
	b := y.add("b", api.Scope{Network: "west", Local: pods}, "192.168.0.2", "10.2.0.0/24")
	y.pass(soon)
	a.sees("10.1.0.7", "192.168.0.2", "192.168.0.2")
	b.sees("192.168.0.1", "192.168.0.2", "10.2.0.5")
	a.sees("10.2.0.7", "10.1.0.7", "10.1.0.7") // From east's 10.2.0.7, which has no probe.
	y.wantAfter(soon, "a: 10.1.0.7 -> 192.168.0.2", "a: 10.2.0.7 -> 10.1.0.7")
}

func TestNewGuestsCallCountsOnceThoughTheBoardIsLost(t *testing.T) {
	y := newYard(t)
	a, b := y.add("a", api.Scope{}, "192.168.0.1"), y.add("b", api.Scope{}, "192.168.0.2", "10.2.0.0/24")
	y.pass(soon)
	y.board = nil
	a.setMachine(machineWith("192.168.0.1", "10.1.0.7/32"), y.now)
	a.sees("10.1.0.7", "10.2.0.9", "10.2.0.9")
	b.sees("10.1.0.7", "10.2.0.9", "10.2.0.9")
	y.wantAfter(20*time.Second, "a: 10.1.0.7 -> 10.2.0.9")
	y.board = announce.NewBoard(2)
	y.wantAfter(time.Minute)
}

func TestCutOffProbeKeepsItsCallersForAWhile(t *testing.T) {
	y := newYard(t)
	a, b := y.add("a", api.Scope{}, "192.168.0.1"), y.add("b", api.Scope{}, "192.168.0.2")
	y.pass(soon)
	a.cutOff, y.board = true, announce.NewBoard(2)
	y.pass(api.AnnouncementLife - time.Minute)
	b.sees("192.168.0.1", "192.168.0.2", "192.168.0.2")
	y.wantAfter(2 * time.Minute)
	b.sees("192.168.0.1", "192.168.0.2", "192.168.0.2")
	y.wantAfter(soon, "b: 192.168.0.1 -> 192.168.0.2")
}

func TestProbeKnowsWhenItsCallsMayCountTwice(t *testing.T) {
	y := newYard(t)
	a, b := y.add("a", api.Scope{}, "192.168.0.1"), y.add("b", api.Scope{}, "192.168.0.2")
	wantAfter := func(d time.Duration, want ...bool) {
		t.Helper()
		y.pass(d)
		if got := []bool{a.outOfTouch(y.now), b.outOfTouch(y.now)}; !slices.Equal(got, want) {
			t.Errorf("out of touch: %v, want %v", got, want)
		}
	}
	wantAfter(soon, false, false)
	a.cutOff = true
	wantAfter(soon, false, false)
	a.setMachine(machineWith("192.168.0.1", "10.1.0.7/32"), y.now) // b takes this guest for one with no probe.
	wantAfter(0, true, false)
	b.cutOff = true
	wantAfter(longHold, true, true)
	a.cutOff, b.cutOff = false, false
	wantAfter(soon, false, false)
}

func TestProbeThatHasHeardNothingReportsOnlyItsOwnCallers(t *testing.T) {
	y := newYard(t)
	y.board = nil
	b := y.add("b", api.Scope{}, "192.168.0.2")
	began := y.now
	b.sees("192.168.0.2", "192.168.0.9", "192.168.0.9")
	b.sees("192.168.0.9", "192.168.0.2", "192.168.0.2")
	y.wantAfter(time.Minute, "b: 192.168.0.2 -> 192.168.0.9")
	if _, _, complete := b.release(nil, y.now, false); !complete.Equal(began) {
		t.Errorf("a call from %v waits, and yet all is complete before %v", began, complete)
	}
	if flows, lost, _ := b.release(nil, y.now, true); len(flows) > 0 || lost != 1 {
		t.Errorf("at its end it gave %v and %d lost", flows, lost)
	}
}
