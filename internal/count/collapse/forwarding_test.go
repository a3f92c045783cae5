package collapse

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	cart hop.ServiceID = iota + 1
	checkout
	search
	gw
	innerGW
	lb
	innerLB
	services
)

func roleOf(s hop.ServiceID) hop.Role {
	switch s {
	case gw, innerGW:
		return hop.Gateway
	case lb, innerLB:
		return hop.Proxy
	}
	return hop.Plain
}

func party(s hop.ServiceID) hop.Party { return hop.NewParty(s, roleOf(s)) }

func key(caller, callee hop.ServiceID, port uint16) hop.Key {
	return hop.NewKey(party(caller), party(callee), port)
}

func route(from hop.ServiceID, port uint16, to hop.ServiceID, toPort uint16) lease.Route {
	return lease.Route{Service: from, Port: port, Backend: to, BackendPort: toPort}
}

func forwarding(routes []lease.Route, evidence []hop.Key) Forwarding {
	declared := func(s hop.ServiceID) bool {
		return slices.ContainsFunc(routes, func(r lease.Route) bool { return r.Service == s })
	}
	return Forwarding{Routes: NewRoutes(slices.Values(routes), roleOf, declared), Evidence: NewEvidence(evidence)}
}

// chain passes through the gateway n times, from port 1 on, and then reaches checkout.
func chain(n uint16) (routes []lease.Route) {
	for port := uint16(1); port < n; port++ {
		routes = append(routes, route(gw, port, gw, port+1))
	}
	return append(routes, route(gw, n, checkout, 80))
}

func TestFollow(t *testing.T) {
	type (
		routes = []lease.Route
		hops   = []hop.Key
		via    = []hop.ServiceID
	)
	eightTimes := slices.Repeat(via{gw}, maxSteps)
	for name, c := range map[string]struct {
		routes   routes
		evidence hops
		hop      hop.Key
		via      via
		callee   hop.ServiceID
	}{
		"a plain callee ends the edge, routes or not": {routes{route(checkout, 80, search, 80)}, nil, key(cart, checkout, 80), nil, checkout},
		"a route is followed":                         {routes{route(gw, 443, checkout, 80)}, nil, key(cart, gw, 443), via{gw}, checkout},
		"another port's route is not":                 {routes{route(gw, 443, checkout, 80)}, nil, key(cart, gw, 80), nil, gw},
		"a proxy goes where its own hops go":          {nil, hops{key(lb, checkout, 80)}, key(cart, lb, 443), via{lb}, checkout},
		"a route beats a proxy's own hops":            {routes{route(lb, 443, search, 80)}, hops{key(lb, checkout, 80)}, key(cart, lb, 443), via{lb}, search},
		"a silent proxy is not followed":              {nil, hops{key(innerLB, checkout, 80)}, key(cart, lb, 443), nil, lb},
		"nor is one with two backends":                {nil, hops{key(lb, checkout, 80), key(lb, search, 80)}, key(cart, lb, 443), nil, lb},
		"an unattributed backend is no rival":         {nil, hops{key(lb, checkout, 80), key(lb, 0, 80)}, key(cart, lb, 443), via{lb}, checkout},
		"and is no backend":                           {nil, hops{key(lb, 0, 80)}, key(cart, lb, 443), nil, lb},
		"a proxy's one port leads on":                 {routes{route(gw, 443, checkout, 80)}, hops{key(lb, gw, 443)}, key(cart, lb, 80), via{lb, gw}, checkout},
		"a proxy's two ports do not":                  {routes{route(gw, 443, checkout, 80)}, hops{key(lb, gw, 80), key(lb, gw, 443)}, key(cart, lb, 80), via{lb}, gw},
		"a route leads on through a proxy":            {routes{route(gw, 443, lb, 80)}, hops{key(lb, checkout, 80)}, key(cart, gw, 443), via{gw, lb}, checkout},
		"a loop ends where it closes":                 {routes{route(gw, 1, innerGW, 2), route(innerGW, 2, gw, 1)}, nil, key(cart, gw, 1), via{gw, innerGW}, gw},
		"eight steps reach a service":                 {chain(8), nil, key(cart, gw, 1), eightTimes, checkout},
		"nine do not":                                 {chain(9), nil, key(cart, gw, 1), eightTimes, gw},
	} {
		want := Path{Via: NewVia(c.via...), Callee: c.callee, Entry: c.hop.Callee(), Port: c.hop.Port(), Unresolved: party(c.callee).Middlebox()}
		if got := forwarding(c.routes, c.evidence).Follow(c.hop); got != want {
			t.Errorf("%s: got %#v, want %#v", name, got, want)
		}
	}
}

func TestAProxyInAnOpenWindowKeepsToItsHabits(t *testing.T) {
	type (
		hops           = []hop.Key
		recentBackends = map[hop.Key]hop.Window
	)
	const since = 10
	usual, ghost, third := key(lb, checkout, 80), key(lb, search, 80), key(lb, cart, 80)
	for name, c := range map[string]struct {
		recentBackends recentBackends
		evidence       hops
		callee         hop.ServiceID
		aside          hops
	}{
		"a ghost is set aside":                      {recentBackends{usual: since}, hops{usual, ghost}, checkout, hops{ghost}},
		"and so are two":                            {recentBackends{usual: since}, hops{usual, ghost, third}, checkout, hops{third, ghost}},
		"a habit lasts only an hour":                {recentBackends{usual: since - 1}, hops{usual, ghost}, lb, nil},
		"another proxy's habit is no guide":         {recentBackends{key(innerLB, checkout, 80): since}, hops{usual, ghost}, lb, nil},
		"two usual backends are still two":          {recentBackends{usual: since, third: since}, hops{usual, ghost, third}, lb, nil},
		"unless the window has only one of them":    {recentBackends{usual: since, third: since}, hops{usual, ghost}, checkout, hops{ghost}},
		"with no usual hop, a new one is followed":  {recentBackends{usual: since}, hops{ghost}, search, nil},
		"and two new ones are not":                  {recentBackends{usual: since}, hops{ghost, third}, lb, nil},
		"a ghost port does not hide the usual port": {recentBackends{key(lb, gw, 443): since}, hops{key(lb, gw, 80), key(lb, gw, 443)}, checkout, hops{key(lb, gw, 80)}},
	} {
		f := forwarding([]lease.Route{route(gw, 443, checkout, 80)}, c.evidence)
		f.RecentBackends, f.Since = NewRecentBackends(c.recentBackends), since
		if got, aside := f.Follow(key(cart, lb, 443)), f.SetAside(Any); got.Callee != c.callee || !slices.Equal(aside, c.aside) {
			t.Errorf("%s: got %#v, with %v set aside", name, got, aside)
		}
	}
}

// TestFilteredSumsEqualFollowingEveryHop checks that searching backwards from a
// callee misses no hop, and that edges and relays add up to the hops.
func TestFilteredSumsEqualFollowingEveryHop(t *testing.T) {
	type row struct {
		path   Path
		caller hop.Party
	}
	for seed := range uint64(800) {
		random := rand.New(rand.NewPCG(seed, 0))
		service := func() hop.ServiceID { return hop.ServiceID(random.IntN(int(services))) }
		port := func() uint16 { return []uint16{1, 2, 65535}[random.IntN(3)] }
		var (
			routes   []lease.Route
			hops     []hop.Row
			evidence []hop.Key
		)
		for s := gw; s < services; s++ {
			routes = append(routes, route(s, port(), max(cart, service()), port()))
		}
		if seed >= 500 { // Only a proxy with no route is followed by its hops.
			routes = routes[:lb-gw]
		}
		for range random.IntN(40) {
			k := key(service(), service(), port())
			if hops = append(hops, hop.Row{Key: k, Count: hop.Count{Flows: 1 + random.Int64N(9)}}); k.Evidence() {
				evidence = append(evidence, k)
			}
		}
		slices.SortFunc(hops, func(a, b hop.Row) int { return cmp.Compare(a.Key, b.Key) })
		f := forwarding(routes, evidence)
		if seed%2 == 1 {
			f.RecentBackends, f.Since = drawRecentBackends(random, evidence), 2
		}
		filter := []Filter{
			{Caller: Any, Callee: Any}, {Caller: Any, Callee: service()}, {Caller: Any, Callee: service(), Through: true},
			{Caller: service(), Callee: Any}, {Caller: service(), Callee: service(), Through: true},
		}[seed%5]
		if seed >= 500 {
			filter = Filter{Caller: Any, Callee: Any, Callees: NewGroup(service(), service(), service()), Through: seed%3 == 0}
		}

		checkNeedsNoEvidence(t, seed, f, hops)

		missing := map[row]int64{}
		for _, h := range hops {
			path := Unfollowed(h.Key)
			if !h.Key.Caller().Middlebox() {
				path = f.Follow(h.Key)
			}
			if filter.MatchesPath(path) && (filter.Caller == Any || filter.Caller == h.Key.Caller().Service()) {
				missing[row{path, h.Key.Caller()}] += h.Flows
			}
		}
		var sum Sum
		for _, r := range f.Candidates(nil, filter) {
			sum.AddHops(7, HopsOf(hops).In(r), f, filter)
		}
		for _, r := range sum.Rows {
			missing[row{sum.Paths[r.Path], r.Caller}] -= r.Flows
		}
		if maps.DeleteFunc(missing, func(_ row, flows int64) bool { return flows == 0 }); len(missing) > 0 {
			t.Fatalf("seed %d, filter %+v: these are off: %#v", seed, filter, missing)
		}
	}
}

func checkNeedsNoEvidence(t *testing.T, seed uint64, f Forwarding, hops []hop.Row) {
	for s := range services {
		into, bare := Filter{Caller: Any, Callee: s, Through: true}, Forwarding{Routes: f.Routes}
		for _, h := range hops {
			if got, want := f.Follow(h.Key), bare.Follow(h.Key); got != want && (into.MatchesPath(got) || into.MatchesPath(want)) && f.NeedsNoEvidence(s) {
				t.Fatalf("seed %d: service %d is said to need no evidence, which turns %#v into %#v", seed, s, want, got)
			}
		}
	}
}

func drawRecentBackends(random *rand.Rand, evidence []hop.Key) *RecentBackends {
	usual := map[hop.Key]hop.Window{}
	for _, k := range evidence {
		usual[k] = hop.Window(random.IntN(3))
	}
	return NewRecentBackends(usual)
}

func TestEvidenceFindsTheSameCandidatesHoweverItWasBuilt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	f := forwarding(nil, nil)
	for step := range 2000 {
		var flips []hop.Key
		for range 1 + random.IntN(3) {
			flips = append(flips, key(lb+hop.ServiceID(random.IntN(2)), []hop.ServiceID{checkout, gw, lb}[random.IntN(3)], 80))
		}
		slices.Sort(flips)
		f.Evidence = f.Evidence.Flip(slices.Compact(flips))
		afresh := forwarding(nil, slices.Collect(f.Evidence.Hops()))
		for callee := cart; callee < services; callee++ {
			filter := Filter{Caller: Any, Callee: callee}
			if got, want := f.Candidates(nil, filter), afresh.Candidates(nil, filter); !slices.Equal(got, want) {
				t.Fatalf("step %d, callee %d: got %v, want %v", step, callee, got, want)
			}
		}
	}
}
