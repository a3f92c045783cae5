package control

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

const smallMemory = 4 << 20

// floods make the ith of ever new records.
var floods = map[string]func(i int, at time.Time) api.Event{
	"handovers": func(i int, at time.Time) api.Event {
		return api.Event{Kind: api.Acquire, Time: at, Address: netip.AddrFrom4([4]byte{10, 1, 0, byte(i)}), Workload: fmt.Sprint("w", i), Service: "jobs"}
	},
	"addresses": func(i int, at time.Time) api.Event {
		return api.Event{Kind: api.Acquire, Time: at, Address: netip.AddrFrom4([4]byte{10, 1, byte(i >> 8), byte(i)}), Workload: "w", Service: "jobs"}
	},
	"names": func(i int, at time.Time) api.Event {
		return api.Event{Kind: api.Acquire, Time: at, Address: netip.AddrFrom4([4]byte{10, 1, 0, byte(i)}), Workload: "w", Service: fmt.Sprintf("job-%0200d", i)}
	},
	"restated routes": func(i int, at time.Time) api.Event {
		return api.Event{Kind: api.Route, Time: at, Service: "gateway", Port: uint16(i%50 + 1), Backend: "cart"}
	},
	"ports": func(i int, at time.Time) api.Event {
		return api.Event{Kind: api.Route, Time: at, Service: "gateway", Port: uint16(i + 1), Backend: "cart"}
	},
	"readiness": func(i int, at time.Time) api.Event {
		return api.Event{Kind: api.Unready, Time: at, Service: fmt.Sprint("s", i%50)}
	},
}

func (s *scenario) flood(kind string, first, count int) api.LeaseRequest {
	req := api.LeaseRequest{Source: "flood", CompleteBefore: at(s.now)}
	for i := first; i < first+count; i++ {
		req.Events = append(req.Events, floods[kind](i, at(s.now).Add(time.Duration(i))))
	}
	return req
}

// The other source is away at first, so that nothing settles.
func TestAFloodIsRefusedOnlyAheadOfSettlingOrWhenFullAndStopsNoOtherSource(t *testing.T) {
	for kind := range floods {
		t.Run(kind, func(t *testing.T) {
			s, rng, sent := newScenario(t), rand.New(rand.NewPCG(1, 0)), 0
			s.memory = smallMemory
			s.states("other", s.now)
			var taken api.LeaseRequest
			for step := range 100 {
				req := s.flood(kind, sent, 1+rng.IntN(1000))
				awaited := s.holdOf("flood") < s.SettledBefore.Window().End()
				if _, refusal := s.try(req); refusal == nil {
					sent, taken = sent+len(req.Events), req
					if w := s.table.Weight(); !awaited && w.All > smallMemory*commonShare/100 {
						t.Fatalf("step %d: a source that is ahead took the table to %d bytes", step, w.All)
					}
				} else if s.states("flood", s.now); awaited && s.table.Weight().Need < smallMemory*fullShare/100/4 {
					t.Fatalf("step %d: the source that settling waits for got %v", step, refusal)
				}
				if step < 60 {
					s.send(taken)
				} else {
					route := api.Event{Kind: api.Route, Time: at(s.now), Service: "proxy", Port: 80, Backend: fmt.Sprint("s", step)}
					s.send(api.LeaseRequest{Source: "other", CompleteBefore: at(s.now), Events: append(acquired(s.now, fmt.Sprint("cart-", step)), route)})
				}
				s.run(1)
			}
			if s.SettledBefore < sec(s.now-20) {
				t.Errorf("settling stands at %v", s.SettledBefore.UTC())
			}
			if drains := kind == "handovers" || kind == "restated routes"; drains && taken.CompleteBefore.Before(at(s.now-2)) {
				t.Errorf("nothing has been taken since %v", taken.CompleteBefore)
			}
		})
	}
}

func TestAFloodThatSendsNoHeartbeatStillSettles(t *testing.T) {
	s, refusals := newScenario(t), 0
	s.memory = smallMemory
	for n := range 300 {
		if _, refusal := s.try(s.flood("handovers", n*300, 300)); refusal != nil {
			refusals++
		}
		if n%5 == 0 {
			s.run(1)
		}
	}
	if refusals == 0 || s.SettledBefore < sec(s.now-20) {
		t.Errorf("after %d refusals, settling is %v behind", refusals, at(s.now).Sub(s.SettledBefore.UTC()))
	}
}

func TestEverNewNamesAreRefusedThoughTheirLeasesHaveLeftMemory(t *testing.T) {
	s := newScenario(t)
	s.memory = smallMemory
	for n := range 100 {
		_, _ = s.try(s.flood("names", n*200, 200))
		s.states("flood", s.now)
		s.run(1)
	}
	if bytes := 200 * s.table.NameCount(); bytes > smallMemory/3 || bytes < smallMemory/10 {
		t.Errorf("names of %d bytes have been taken", bytes)
	}
}

func TestAFloodOfScopesIsRefusedUntilTheirSourcesAreRetired(t *testing.T) {
	s := newScenario(t)
	s.memory = smallMemory
	states := func(source, addresses int) *api.Error {
		req := api.LeaseRequest{Source: fmt.Sprint("s", source), CompleteBefore: at(s.now)}
		for i := range addresses {
			req.Prefixes = append(req.Prefixes, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(source), byte(i >> 7), byte(i << 1)}), 32))
		}
		_, refusal := s.try(req)
		return refusal
	}
	taken := 0
	for ; states(taken, 500) == nil; taken++ {
		if taken*500*80 > smallMemory/4 {
			t.Fatalf("%d scopes have been taken", taken)
		}
	}
	if again, small := states(0, 500), states(200, 5); again != nil || small != nil {
		t.Errorf("a scope that is said again gets %v, and a small one %v", again, small)
	}
	if refusal := states(taken, 500); refusal == nil || refusal.Code != api.CodeOverloaded {
		t.Fatalf("a large one gets %v", refusal)
	}
	s.change(api.Retire, "s1")
	if refusal := states(taken, 500); refusal != nil {
		t.Errorf("after a retirement it gets %v", refusal)
	}
}
