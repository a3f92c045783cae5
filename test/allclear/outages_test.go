package allclear

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
	stage "github.com/leasemap/leasemap/internal/outage/judge"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/wire"
)

// estateServices are in the order of their addresses.
var estateServices = []api.Event{
	{Service: "gateway", Role: api.RoleGateway}, {Service: "search-lb", Role: api.RoleProxy}, {Service: "orders-lb", Role: api.RoleProxy},
	{Service: "pay-vip", Role: api.RoleFront}, {Service: "mail-vip"}, {Service: "web"}, {Service: "mobile"}, {Service: "cart"}, {Service: "scraper"},
	{Service: "db"}, {Service: "checkout"}, {Service: "search"}, {Service: "orders"}, {Service: "pay"}, {Service: "mail"}, {Service: "catalog"}, {Service: "dns"},
}

var estateRoutes = []api.Event{
	{Service: "gateway", Port: 80, Backend: "checkout", BackendPort: 8080}, {Service: "gateway", Port: 81, Backend: "checkout", BackendPort: 9090},
	{Service: "gateway", Port: 82, Backend: "orders-lb", BackendPort: 80}, {Service: "pay-vip", Port: 80, Backend: "pay", BackendPort: 8080},
	{Service: "mail-vip", Port: 25, Backend: "mail", BackendPort: 2525},
}

type stopAt struct {
	service string
	port    uint16
}

// estateWays has each caller's stops. A front's address is translated on the way, and a log shows the calls to catalog.
var estateWays = []struct {
	caller string
	stops  []stopAt
}{
	{"cart", []stopAt{{"db", 5432}}}, {"web", []stopAt{{"db", 5432}}},
	{"web", []stopAt{{"gateway", 80}, {"checkout", 8080}}}, {"mobile", []stopAt{{"gateway", 81}, {"checkout", 9090}}},
	{"web", []stopAt{{"search-lb", 80}, {"search", 8080}}}, {"mobile", []stopAt{{"search-lb", 80}, {"search", 8080}}},
	{"cart", []stopAt{{"gateway", 82}, {"orders-lb", 80}, {"orders", 8080}}},
	{"cart", []stopAt{{"pay-vip", 80}, {"pay", 8080}}}, {"web", []stopAt{{"mail-vip", 25}, {"mail", 2525}}},
	{"mobile", []stopAt{{"gateway", 83}, {"catalog", 8080}}},
}

// A mishap is what becomes of the calls to a service that is down.
type mishap string

const (
	callsFail    mishap = "calls fail"
	notTried     mishap = "its middlebox does not try"
	turnedAway   mishap = "the stop before it refuses"
	leaseEnds    mishap = "its lease ends"
	answers500   mishap = "it answers 500"
	hasNoBackend mishap = "its upstream has no backend"
)

type incident struct {
	stopAt // Its port is 0 for all.
	mishap
}

// rounds has incidents that go on at once, each of another service.
var rounds = [][]incident{
	{{stopAt{"db", 0}, callsFail}, {stopAt{"checkout", 0}, callsFail}, {stopAt{"search", 0}, callsFail}, {stopAt{"catalog", 0}, answers500}},
	{{stopAt{"db", 0}, leaseEnds}, {stopAt{"checkout", 0}, notTried}, {stopAt{"search", 0}, notTried}, {stopAt{"catalog", 0}, hasNoBackend}},
	{{stopAt{"checkout", 9090}, notTried}, {stopAt{"search", 0}, turnedAway}, {stopAt{"orders", 0}, callsFail}, {stopAt{"pay", 0}, turnedAway}},
	{{stopAt{"checkout", 9090}, callsFail}, {stopAt{"search", 0}, leaseEnds}, {stopAt{"orders", 0}, notTried}, {stopAt{"mail", 0}, turnedAway}},
}

// An estate plays every call, and knows whose calls its incidents have harmed.
type estate struct {
	*loggedHistory
	down   []incident
	harmed map[api.Pair]mishap
}

func estateAddress(service string) netip.Addr {
	return address(slices.IndexFunc(estateServices, func(e api.Event) bool { return e.Service == service }))
}

func (s stopAt) address() netip.AddrPort { return netip.AddrPortFrom(estateAddress(s.service), s.port) }

func (e *estate) connect(from string, to stopAt, failed bool) {
	e.probes[0].seen = append(e.probes[0].seen, wire.FlowFrom(api.Flow{Time: e.Now(), Src: stopAt{from, 40000}.address(), Dst: to.address(), Failed: failed}))
}

func (e *estate) second() {
	e.After(time.Second, e.second)
	e.connect("scraper", stopAt{"db", 9187}, true)
	e.connect("search-lb", stopAt{"dns", 53}, false)
	for _, way := range slices.Repeat(estateWays, 3) {
		last := way.stops[len(way.stops)-1]
		var m mishap
		for _, i := range e.down {
			if i.service == last.service && (i.port == 0 || i.port == last.port) {
				m, e.harmed[api.Pair{Caller: way.caller, Callee: i.service}] = i.mishap, i.mishap
			}
		}
		e.call(way.caller, way.stops, m)
	}
}

func (e *estate) call(from string, stops []stopAt, m mishap) {
	if last := stops[len(stops)-1]; last.service == "catalog" {
		r := api.Request{Src: stopAt{from, 40000}.address(), Dst: stops[0].address(), Backend: last.address(), Status: 200, Upstream: "catalog"}
		if m != "" {
			r.Status = 503
		}
		if m == hasNoBackend {
			r.Backend = netip.AddrPort{}
		}
		e.logLine(r)
	}
	for i, to := range stops {
		left := len(stops) - 1 - i
		refused := left == 1 && m == turnedAway
		switch {
		case left == 0 && (m == notTried || m == hasNoBackend):
			return
		case (to.service == "pay-vip" || to.service == "mail-vip") && !refused:
			continue
		}
		failed := refused || left == 0 && (m == callsFail || m == leaseEnds) || e.Chance(0.005)
		if e.connect(from, to, failed); failed {
			return
		}
		from = to.service
	}
}

func (e *estate) tell(event api.Event) {
	event.Time = e.Now()
	e.scheduler.inTransit = append(e.scheduler.inTransit, delayed{event, e.Now().Add(e.Between(0, 30*time.Second)), new(delivery)})
}

func (e *estate) records() []outage.Record {
	need := stage.Need{AsOf: hop.At(e.Now().Add(-2 * time.Second))}
	view := answer(e.cluster, func(_ *query.Engine, done func(*stage.View, *api.Error)) {
		e.members[0].node.Outages(need, func(v *stage.View) { done(v, nil) })
	})
	return view.During(0, hop.At(e.Now()).Window()+1)
}

// check compares the records with what happened. Until is zero while the incidents go on.
// Only later windows show some mishaps, so those need not be listed if it is early.
func (e *estate) check(since, until time.Time, early bool) {
	e.t.Helper()
	missing := maps.Clone(e.harmed)
	near := func(w hop.Window, t time.Time) bool {
		return w == 0 && t.IsZero() || w.Start().UTC().Sub(t).Abs() <= 20*time.Second
	}
	for _, r := range e.records() {
		if r.Kind == outage.ClosedPort && len(r.Victims) == 1 && r.Victims[0].Caller == "scraper" {
			continue
		}
		wrong := r.Kind == outage.ClosedPort || r.Excuse != outage.NoExcuse || !near(r.Since, since) || !near(r.Until, until)
		for _, v := range r.Victims {
			pair := api.Pair{Caller: v.Caller, Callee: r.Service}
			refuses := r.Service == "search-lb" && e.harmed[api.Pair{Caller: v.Caller, Callee: "search"}] == turnedAway
			wrong = wrong || e.harmed[pair] == "" && !v.Relay && !refuses
			if e.harmed[pair] != leaseEnds || r.Released {
				delete(missing, pair)
			}
		}
		if wrong {
			e.t.Errorf("the incidents are [%d, %d), and there is the record %+v", hop.At(since).Window(), hop.At(until).Window(), r)
		}
	}
	maps.DeleteFunc(missing, func(_ api.Pair, m mishap) bool { return early && (m == notTried || m == leaseEnds) })
	if len(missing) > 0 {
		e.t.Errorf("%v after the start, no record has %v", e.Now().Sub(since), missing)
	}
}

// lease gives the addresses of the services whose leases end to a workload of theirs, or releases them.
func (e *estate) lease(round []incident, workload string) {
	for _, i := range round {
		lease := api.Event{Kind: api.Release, Address: estateAddress(i.service), Workload: "first"}
		if workload != "" {
			lease.Kind, lease.Service, lease.Workload = api.Acquire, i.service, workload
		}
		if i.mishap == leaseEnds {
			e.tell(lease)
		}
	}
}

func TestEachIncidentIsRecordedForItsServiceWithItsVictims(t *testing.T) {
	for i, round := range rounds {
		e := &estate{loggedHistory: startLogged(t, *firstSeed+uint64(i), estateServices), harmed: map[api.Pair]mishap{}}
		for _, route := range estateRoutes {
			route.Kind = api.Route
			e.tell(route)
		}
		e.After(time.Second, func() { e.lease(round, "first") })
		e.After(10*time.Second, e.second)
		e.Run(e.Between(3*time.Minute, 4*time.Minute))
		since := e.Now()
		e.down = round
		e.lease(round, "")
		e.Run(25 * time.Second)
		e.check(since, time.Time{}, true)
		e.Run(150 * time.Second)
		e.check(since, time.Time{}, false)
		until := e.Now()
		e.down = nil
		e.lease(round, "second")
		e.Run(3 * time.Minute)
		e.check(since, until, false)
	}
}
