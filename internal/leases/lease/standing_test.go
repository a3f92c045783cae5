package lease

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// kept returns a route of gw that is until released.
func kept(at int, backend string) api.Event {
	e := routed(at, "gw", 80, backend)
	e.UntilReleased = true
	return e
}

// backendAt returns where port 80 of gw leads in the window of a second.
func (s *scenario) backendAt(at int) string {
	gw, _ := s.Service("gw")
	if backend, ok := s.Routes(sec(at).Window()).backend(gw, 80); ok {
		return s.Name(backend)
	}
	return ""
}

func (s *scenario) wantBackends(want map[int]string) {
	s.Helper()
	for at, backend := range want {
		if got := s.backendAt(at); got != backend {
			s.Errorf("at %d s the route goes to %q, want %q", at, got, backend)
		}
	}
}

func (s *scenario) isVirtualIPOf(backend string, at int) bool {
	id, _ := s.Service(backend)
	return slices.ContainsFunc(s.Routers([]hop.ServiceID{id}), func(virtualIP hop.ServiceID) bool {
		return slices.Contains(s.Backends(virtualIP, sec(at), sec(at+1)), id)
	})
}

func TestSourcesThatDisagreeGiveNoRoute(t *testing.T) {
	s := newScenario(t)
	s.from("import").send(routed(0, "gw", 80, "first"))
	s.from("east").send(kept(10, "old"))
	s.from("west").send(kept(20, "old"), kept(30, "new"), routed(40, "gw", 80, ""), kept(50, ""), kept(60, "new"))
	s.retire("east", 70)
	s.restart()
	s.wantBackends(map[int]string{0: "first", 10: "old", 20: "old", 30: "", 40: "old", 50: "", 60: "", 70: "new"})
	if !s.isVirtualIPOf("old", 65) || !s.isVirtualIPOf("new", 65) || s.isVirtualIPOf("old", 70) || s.isVirtualIPOf("first", 10) {
		t.Error("a front must have the backends of all the routes that stand, and no others")
	}
}

func TestRoutesThatStandOutliveRetention(t *testing.T) {
	s := newScenario(t)
	virtualIP := []api.Event{routed(10, "shop.svc", 80, "shop"), routed(10, "shop.svc", 80, "canary")}
	s.from("east").send(append(virtualIP, kept(10, "old"))...)
	s.from("west").send(kept(20, "new"), routed(30, "gw", 80, ""))
	s.age(5*anHour, anHour)
	s.age(9*anHour, anHour)
	s.restart()
	s.wantBackends(map[int]string{9 * anHour: "old"})
	if !s.isVirtualIPOf("shop", 9*anHour) || !s.isVirtualIPOf("canary", 9*anHour) {
		t.Error("the front is forgotten")
	}
	s.wantVerdicts(s.from("east").send(virtualIP...))
	s.wantVerdicts(s.from("west").send(virtualIP...))
}

// What 0.4.0 stored names no source. It gives no id to one, and any source may repeat it.
func TestRouteOfAnEarlierReleaseBelongsToWhoeverRepeatsIt(t *testing.T) {
	s := newScenario(t)
	s.Replaying = true
	s.from("a").send(routed(10, "gw", 80, "web"))
	if s.Replaying, s.fixed = false, sec(50); len(s.sources.list) > 0 {
		t.Errorf("the replay has named the sources %v", s.sources.list)
	}
	s.EndStale(s.at, Resync{}, nil, "a", nil, sec(50), s.fixed)
	s.wantVerdicts(s.from("b").send(routed(10, "gw", 80, "web")))
	s.EndStale(s.at, Resync{}, nil, "b", nil, sec(60), s.fixed)
	s.wantBackends(map[int]string{50: "web", 60: ""})

	s.fixed = sec(80)
	if late := s.from("c").send(routed(10, "gw", 80, "web")).TooLate; len(late) != 1 || late[0].From != sec(80) {
		t.Errorf("a copy that revives the route is answered with %v", late)
	}
	s.wantBackends(map[int]string{70: "", 80: "web"})
}

// A sentRoute counts over [from, retired), by what its sender was told.
type sentRoute struct {
	api.Event
	source        string
	from, retired hop.Time
}

func modelBackend(all []sentRoute, at hop.Time) (backend string) {
	all = slices.DeleteFunc(slices.Clone(all), func(e sentRoute) bool { return e.from > at })
	for _, e := range all {
		bears := func(o sentRoute) bool { return !e.UntilReleased || o.source == e.source }
		ends := func(o sentRoute) bool { return bears(o) && o.Time.After(e.Time) }
		ties := func(o sentRoute) bool { return bears(o) && o.Time.Equal(e.Time) && o.Backend == "" && !o.UntilReleased }
		if e.retired <= at || e.Backend == "" && !e.UntilReleased || slices.ContainsFunc(all, ends) {
			continue
		}
		if e.Backend == "" || backend != "" && backend != e.Backend || slices.ContainsFunc(all, ties) {
			return ""
		}
		backend = e.Backend
	}
	return backend
}

func (s *scenario) sendRandomRoutes(rng *rand.Rand) []sentRoute {
	sources := []string{"a", "b", "c"}[:1+rng.IntN(3)]
	var all []sentRoute
	for now := 30; now < 130; now += 5 {
		s.fixed = max(s.fixed, sec(now/10*10-10*rng.IntN(4)))
		e := sentRoute{Event: routed(now/10*10-10*rng.IntN(3), "gw", 80, pick(rng, []string{"", "x", "x", "y"})), source: pick(rng, sources), retired: hop.Forever}
		if len(all) > 0 && rng.IntN(3) == 0 {
			e.Event = pick(rng, all).Event
		}
		e.UntilReleased, e.from = rng.IntN(2) == 0, hop.At(e.Time)
		for _, v := range s.from(e.source).send(e.Event).TooLate {
			e.from = v.From
		}
		if !slices.ContainsFunc(all, func(o sentRoute) bool { return o.Event == e.Event && o.source == e.source }) {
			all = append(all, e)
		}
		if rng.IntN(8) > 0 {
			continue
		}
		s.retire(e.source, now/10*10)
		for i, o := range all {
			if o.source == e.source && o.UntilReleased {
				all[i].retired = min(o.retired, sec(now/10*10))
			}
		}
	}
	return all
}

func TestRoutesOfSeveralSourcesMatchTheModel(t *testing.T) {
	for seed := range uint64(1000) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), newScenario(t)
		all := s.sendRandomRoutes(rng)
		for range 2 {
			for at := 0; at < 140; at += 10 {
				if got, want := s.backendAt(at), modelBackend(all, sec(at)); got != want {
					t.Fatalf("seed %d: at %d s the route goes to %q, want %q", seed, at, got, want)
				}
			}
			s.restart()
		}
	}
}

func TestListingEndsEveryBackendOfAFrontBeforeItsNextRoute(t *testing.T) {
	s, backends := newScenario(t), []string{"a", "b", "c", "d", "e", "f"}
	for _, backend := range backends {
		s.send(kept(10, backend))
	}
	s.send(kept(90, "next"))
	s.EndStale(s.at, Resync{}, nil, s.source, nil, sec(50), sec(50))
	for _, backend := range backends {
		if !s.isVirtualIPOf(backend, 49) || s.isVirtualIPOf(backend, 50) {
			t.Errorf("the route to %s does not end at 50 s", backend)
		}
	}
}
