package lease

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Few addresses, workloads and instants, so that events collide often.
var (
	someAddresses = []string{"10.0.0.1", "10.0.0.2", "::ffff:10.0.0.2", "2001:db8::1"}
	someServices  = []string{"a", "b", "c"}
	someRoles     = []api.Role{"", "", "", "", "", "", api.RoleService, api.RoleProxy, api.RoleGateway}
)

const grain = 5 // Seconds between the instants at which events happen.

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func randomEvent(rng *rand.Rand, from, to int) api.Event {
	at := max(0, from+rng.IntN(to-from)) / grain * grain
	workload := fmt.Sprintf("%s-%d", pick(rng, someServices), rng.IntN(2))
	switch rng.IntN(7) {
	case 0:
		return routed(at, pick(rng, someServices), uint16(1+rng.IntN(2)), pick(rng, []string{"", "a", "b", "b"}))
	case 1, 2, 3:
		return released(at, pick(rng, someAddresses), workload)
	}
	e := acquired(at, pick(rng, someAddresses), workload)
	e.Role = pick(rng, someRoles)
	return e
}

// wantOwners compares every owner at position v, from second from to second to.
func (s *scenario) wantOwners(m model, v Position, from, to int) {
	for _, name := range someAddresses {
		addr := netip.MustParseAddr(name)
		spans, err := s.Timeline(nil, addr, v, sec(from))
		s.must(err)
		for i := 1; i < len(spans); i++ {
			if spans[i].Party == spans[i-1].Party || spans[i].From <= spans[i-1].From {
				s.Fatalf("%s: spans %v are not distinct and in order", addr, spans)
			}
		}
		for at := sec(from); at <= sec(to); at += sec(grain) {
			for len(spans) > 1 && spans[1].From <= at {
				spans = spans[1:]
			}
			want, _ := m.owner(addr.Unmap(), at, v)
			if got := spans[0].Party; spans[0].From > at || s.Name(got.Service()) != want.Service || got.Role() != roleOf(want.Role) {
				s.Fatalf("%s at %d s, position %d: got %s, want %+v", addr, at/second, v, s.Name(got.Service()), want)
			}
		}
	}
}

// wantWhois compares the holders at one instant, and that each is the same span as
// in the address's whole history.
func (s *scenario) wantWhois(m model, at hop.Time) {
	for _, name := range someAddresses {
		addr := netip.MustParseAddr(name)
		got, err := s.Whois(addr, at)
		s.must(err)
		if want, reason := m.owner(addr.Unmap(), at, newest); got.Service != want.Service || got.Workload != want.Workload || got.Reason != reason {
			s.Fatalf("whois %s at %d s: got %+v, want %+v (%s)", addr, at/second, got, want, reason)
		}
		history, err := s.History(addr, 0, hop.Forever)
		if s.must(err); !slices.Contains(history, got) {
			s.Fatalf("whois %s at %d s: %+v is not in %+v", addr, at/second, got, history)
		}
	}
}

func (s *scenario) wantRoutes(m model, w hop.Window) {
	routes, count := s.Routes(w), 0
	for id, service := range s.Names() {
		if got, want := routes.Role(hop.ServiceID(id)), m.role(service, w); got != want {
			s.Fatalf("role of %s in window %d: got %d, want %d", service, w, got, want)
		}
		for port := range uint16(3) {
			want := m.route(service, port, w.Start())
			later := m.route(service, port, w.Start()+sec(grain))
			got, ok := routes.backend(hop.ServiceID(id), port)
			if ok != (want != "" && want == later) || ok && s.Name(got) != want {
				s.Fatalf("%s:%d in window %d: got %s, want %q then %q", service, port, w, s.Name(got), want, later)
			}
			count += int(bit(ok))
		}
	}
	if all := slices.Collect(routes.All()); len(all) != count || !slices.IsSortedFunc(all, compareRoutes) {
		s.Fatalf("window %d lists %v, but has %d routes", w, all, count)
	}
}

func (s *scenario) wantChanges(m model, u, v Position) {
	var want []Change
	for _, e := range m {
		if c := (Change{e.Address, address(e.Address.As16()).place(), e.at, e.from}); e.Kind != api.Route && u < e.at && e.at <= v {
			want = append(want, c)
		}
	}
	if got := s.Changes(nil, u, v); !slices.Equal(got, want) {
		s.Fatalf("changes in (%d, %d]: got %v, want %v", u, v, got, want)
	}
}

func TestOrderRepeatsAndBatchesNeverMatter(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 1))
			var m model
			var events []api.Event
			for range 40 {
				e := randomEvent(rng, 0, 60)
				m.add(e, 0, 0)
				events = append(events, slices.Repeat([]api.Event{e}, 1+rng.IntN(3))...)
			}
			rng.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
			s := newScenario(t)
			for batch := range slices.Chunk(events, 1+rng.IntN(30)) {
				s.wantVerdicts(s.send(batch...))
				s.Routes(hop.Window(rng.IntN(7))) // Leaves something in the cache to go stale.
			}
			s.wantOwners(m, newest, 0, 65)
			for w := range hop.Window(7) {
				s.wantRoutes(m, w)
				s.wantWhois(m, w.Start())
			}
		})
	}
}

func TestArchivingAndRestoringChangeNoAnswer(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 2))
			s, m, oldest := newScenario(t), model{}, Position(0)
			for now := 10; now < 500 || s.cuts < mergeWidth && now < 1000; now += 10 {
				s.sendMixed(rng, &m, now)
				s.fixed = max(s.fixed, sec(now-10*rng.IntN(4)))
				oldest = max(oldest, s.at-min(s.at, Position(rng.IntN(6))))
				s.Archive(s.fixed-sec(10*rng.IntN(3)), oldest)
				for more := true; more && rng.IntN(3) > 0; {
					more = s.chore()
				}
				if rng.IntN(8) == 0 {
					s.restart()
				}
				v := oldest + Position(rng.IntN(int(s.at-oldest)+1))
				s.wantOwners(m, v, int(s.Horizon()/second), now+20)
				s.wantChanges(m, oldest, v)
				past := rng.IntN(now) / grain * grain
				s.wantOwners(m, v, past, past+20)
				s.wantWhois(m, sec(past))
				s.wantWhois(m, sec(now))
				s.wantRoutes(m, sec(past).Window())
				s.wantRoutes(m, sec(now).Window())
			}
			if s.cuts < mergeWidth {
				t.Fatalf("only %d cuts, so nothing was merged", s.cuts)
			}
		})
	}
}

// sendMixed sends recent events, ancient ones and repeats, and checks their verdicts.
func (s *scenario) sendMixed(rng *rand.Rand, m *model, now int) {
	var events []api.Event
	var want []Verdict
	for i := range rng.IntN(9) {
		e := randomEvent(rng, now-30, now+15)
		if choice := rng.IntN(5); choice == 0 {
			e = randomEvent(rng, now-120, now)
		} else if choice == 1 && len(*m) > 0 {
			e = pick(rng, *m).Event
		}
		if from := m.add(e, s.at+1, s.fixed); from > hop.At(e.Time) {
			want = append(want, Verdict{Index: i, From: from})
		}
		events = append(events, e)
	}
	s.wantVerdicts(s.send(events...), want...)
}
