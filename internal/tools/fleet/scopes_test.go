package fleet

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestSchedulersKeepToTheirScopes(t *testing.T) {
	for name, change := range map[string]func(*Shape){
		"one":      func(s *Shape) { s.IPv6 = 0.5 },
		"many":     func(s *Shape) { s.Schedulers, s.IPv6 = 5, 0.5 },
		"clusters": func(s *Shape) { s.Schedulers, s.Networks, s.Ranges = 3, 2, 200 },
	} {
		t.Run(name, func(t *testing.T) {
			p := smallPlan(3)
			change(&p.Shape)
			w := mustWorld(t, p.Shape)
			schedulers := NewLeases(w, p, nil).schedulers
			for i, request := range arrivedBy(w, p, p.Start.Add(3*time.Minute)) {
				request.LeaseScope = schedulers[i].leaseScope()
				if err := request.Check(); err != nil || len(request.Events) == 0 {
					t.Fatalf("%s has %d events: %v", request.Source, len(request.Events), err)
				}
				for _, e := range request.Events {
					inScope := slices.ContainsFunc(request.Prefixes, func(p netip.Prefix) bool { return p.Contains(e.Address) })
					if e.Address.IsValid() && !inScope || e.Prefix.IsValid() && !slices.Contains(request.Ranges, e.Prefix) {
						t.Fatalf("%s leases outside its scope: %+v", request.Source, e)
					}
				}
			}
		})
	}
}

func TestSchedulersShareNoBlock(t *testing.T) {
	p := smallPlan(3)
	p.Shape.Schedulers = 15
	seen := map[netip.Prefix]bool{}
	for _, s := range NewLeases(mustWorld(t, p.Shape), p, nil).schedulers {
		for _, block := range s.leaseScope().Prefixes {
			if seen[block] {
				t.Fatalf("%v is in two scopes", block)
			}
			seen[block] = true
		}
	}
}

func TestLiveSchedulersKeepPaceWithAFastOutage(t *testing.T) {
	p := &Plan{Start: testStart, Outage: Outage{Length: time.Hour, Speed: 30, Silent: 1}}
	for _, into := range []time.Duration{0, 30 * time.Minute, 59 * time.Minute, time.Hour - outageTail, 2 * time.Hour} {
		if due := p.Start.Add(into); p.playedAt(p.SendAt(due)).Sub(due).Abs() > time.Microsecond {
			t.Errorf("as the flows of %v are sent, the schedulers are at %v", due, p.playedAt(p.SendAt(due)))
		}
	}
}
