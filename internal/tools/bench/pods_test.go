package bench

import (
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// The fleet's truth is arithmetic. This works it out from the events and flows that it sends.
func TestPodsTruthIsThatOfTheirLeasesAndAWrongNameIsNoticed(t *testing.T) {
	for _, newNames := range []bool{false, true} {
		p := &Pods{Count: 50, Life: 10 * time.Minute, NewNames: newNames, Probes: 3, Seed: 7, start: time.Unix(86400, 0).UTC()}
		from, to := p.perHour(), 2*p.perHour()
		events := p.events(0, 3*p.perHour())
		owner := func(a netip.AddrPort, at time.Time) (service string) {
			for _, e := range events {
				if e.Address == a.Addr() && !e.Time.After(at) {
					service = e.Service
				}
			}
			return service
		}
		flows := map[[2]string]int64{}
		for probe := range p.Probes {
			for _, f := range p.batch(probe, from, to).Flows {
				flows[[2]string{owner(f.Src, f.Time), owner(f.Dst, f.Time)}]++
			}
		}
		a := &api.EdgesAnswer{Coverage: api.Coverage{From: p.slot(from), To: p.slot(to), FinalBefore: p.slot(to)}}
		for pair, n := range flows {
			a.Edges = append(a.Edges, api.Edge{Caller: pair[0], Callee: pair[1], Flows: n})
		}
		if err := p.compare(a); err != nil {
			t.Error(err)
		}
		for i, right := range a.Edges {
			wrong := p.service(to + 1000)
			if wrong == right.Caller {
				wrong = p.service(to + 1001)
			}
			a.Edges[i].Caller = wrong
			if p.compare(a) == nil {
				t.Errorf("%s passed as the caller of %s → %s", wrong, right.Caller, right.Callee)
			}
			a.Edges[i] = right
		}
	}
}
