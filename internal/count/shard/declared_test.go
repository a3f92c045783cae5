package shard

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// A proxyStory plays windows in which one proxy's true wiring is known. Search is its DNS server, and never its backend.
type proxyStory struct {
	*scenario
	*rand.Rand
	offline *recompute.Map
	// happened has the edges that some call of each window took, and shown those that the inputs leave no doubt of.
	happened, shown map[hop.Window]map[recompute.Edge]bool
	rows            hopCounts
}

func addressOf(s hop.ServiceID) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(s)}) }

func (p *proxyStory) flow(w hop.Window, from, to hop.Party, port uint16, failed bool) {
	k, c := hop.NewKey(from, to, port), hop.Count{Flows: 1}
	if k.WithPort(port).Lookup() {
		k = k.WithPort(port)
	}
	if failed {
		c.Failed = 1
	}
	p.rows[k] = p.rows[k].Plus(c)
	p.offline.AddFlow(api.Flow{Time: w.Start().UTC(), Src: netip.AddrPortFrom(addressOf(from.Service()), 40_000), Dst: netip.AddrPortFrom(addressOf(to.Service()), port), Failed: failed})
}

func (p *proxyStory) declare(at hop.Time, to hop.ServiceID) {
	e := api.Event{Kind: api.Route, Time: at.UTC(), Service: serviceName(proxyID), Port: 1}
	if to != 0 {
		e.Backend, e.BackendPort = serviceName(to), 80
	}
	p.apply(e)
	p.offline.AddEvent(e, time.Time{})
}

// play makes a window. Port 1 leads to checkout. If the proxy is declared in any way, port 2 leads to payments, and port 9100 is its own.
func (p *proxyStory) play(w hop.Window) {
	const none, whole, disputed, halfway = 0, 1, 2, 3
	route := []int{none, none, whole, disputed, halfway}[p.IntN(5)]
	switch route {
	case disputed:
		p.declare(w.Start(), payments)
		fallthrough
	case whole:
		p.declare(w.Start(), checkout)
	case none:
		p.declare(w.Start(), 0)
	case halfway:
		p.declare(w.Start(), 0)
		p.declare(w.Start().Add(5*time.Second), checkout)
	}
	p.rows, p.happened[w], p.shown[w] = hopCounts{}, map[recompute.Edge]bool{}, map[recompute.Edge]bool{}
	hidden := p.IntN(4) == 0 // Checkout's address has no owner.
	call := func(caller hop.ServiceID, port uint16, backend hop.ServiceID) {
		edge := recompute.Edge{Caller: serviceName(caller), Callee: serviceName(backend), Via: recompute.Via(serviceName(proxyID))}
		refused := p.IntN(2) == 0
		if p.flow(w, plain(caller), proxy, port, refused); !refused && backend != 0 {
			p.flow(w, proxy, plain(map[bool]hop.ServiceID{false: backend}[hidden && backend == checkout]), 80, false)
		}
		if port == 1 && (route == whole || route == none && !refused && !hidden) {
			p.shown[w][edge] = true
		}
		p.happened[w][edge] = backend != 0
	}
	for range p.IntN(3) {
		call(cart, 1, checkout)
	}
	if route != none && p.IntN(2) == 0 {
		call(payments, 9100, 0)
	}
	if p.IntN(2) == 0 && route != none {
		call(checkout, 2, payments)
	} else if route == none { // It has a second port whose backend is down, so it accepts nothing there.
		p.flow(w, plain(checkout), proxy, 2, true)
	}
	for range p.IntN(3) {
		p.flow(w, proxy, plain(search), 53, false)
	}
	p.step(hop.Delta{Window: w, Rows: countedRows(p.rows)})
}

func (p *proxyStory) edges(w hop.Window, callee hop.ServiceID) map[recompute.Edge]int64 {
	edges := map[recompute.Edge]int64{}
	for _, e := range p.read(callersOf(callee, w, w+1)).Edges {
		edge := recompute.Edge{Caller: serviceName(e.Pair.Caller()), Callee: serviceName(e.Pair.Callee()), Unresolved: e.Unresolved}
		if e.Via != "" {
			edge.Via = recompute.Via(serviceName(e.Via.At(0)))
		}
		edges[edge] += e.Flows
	}
	return edges
}

func (p *proxyStory) check(state string, w hop.Window, result recompute.Result) {
	got := p.edges(w, Any)
	if want := result.Sum(w.Start().UTC(), w.End().UTC()).Edges; !maps.Equal(got, want) {
		p.Fatalf("%s window %d has %v, and recomputed %v", state, w-day, got, want)
	}
	for edge := range got {
		if !edge.Unresolved && !p.happened[w][edge] && w.Start() >= p.proxiesFrom {
			p.Fatalf("%s window %d has %v, which no call took", state, w-day, edge)
		}
	}
	for edge := range p.shown[w] {
		if p.edges(w, checkout)[edge] == 0 && w.Start() >= p.proxiesFrom {
			p.Fatalf("%s window %d lacks %v", state, w-day, edge)
		}
	}
}

func TestAProxyIsFollowedOnlyToWhereItsCallsWent(t *testing.T) {
	const windows, old = 300, 60
	p := &proxyStory{
		scenario: newScenario(t, Config{}), Rand: rand.New(rand.NewPCG(1, 2)), offline: recompute.New(),
		happened: map[hop.Window]map[recompute.Edge]bool{}, shown: map[hop.Window]map[recompute.Edge]bool{},
	}
	p.proxiesFrom, p.offline.ProxiesFrom = (day + old).Start(), (day + old).Start().UTC()
	p.publish(0, 0)
	for s := cart; s < services; s++ {
		role := map[hop.ServiceID]api.Role{proxyID: api.RoleProxy}[s]
		p.offline.AddEvent(api.Event{Kind: api.Acquire, Time: time.Unix(1, 0), Address: addressOf(s), Workload: "w", Service: serviceName(s), Role: role}, time.Time{})
	}
	for w := range hop.Window(windows) {
		p.play(day + w)
	}
	result := p.offline.Result()
	for _, state := range []string{"open", "sealed"} {
		for w := range hop.Window(windows) {
			p.check(state, day+w, result)
		}
		p.advance(day+history.Hour, day+history.Hour)
	}
	before := result.Sum(day.Start().UTC(), p.offline.ProxiesFrom).Edges
	if before[recompute.Edge{Caller: serviceName(cart), Callee: serviceName(search), Via: recompute.Via(serviceName(proxyID))}] == 0 {
		t.Errorf("the windows from before the upgrade did not keep their rules: %v", before)
	}
	for _, h := range p.read(Question{Kind: Hops, Caller: Any, Callee: search, From: day, To: day + windows}).Hops {
		if h.Key.Port() != 0 {
			t.Errorf("a hop into a plain service has the port %d", h.Key.Port())
		}
	}
}
