package lease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// nextRouteRequest mostly says one route again. Now and then it is late, differs, or has a claim.
func nextRouteRequest(rng *rand.Rand, now int) api.LeaseRequest {
	source, at, backend := rng.IntN(3), now, "cart"
	if rng.IntN(8) == 0 {
		at -= rng.IntN(20)
	}
	if rng.IntN(12) == 0 {
		backend = []string{"", "search"}[rng.IntN(2)]
	}
	req := api.LeaseRequest{Source: fmt.Sprint("source-", source)}
	if backend != "" && rng.IntN(25) == 0 {
		sure := api.Period{From: sec(at).UTC(), Until: sec(at + 1 + rng.IntN(9)).UTC()}
		req.Claims = []api.Claim{{ID: fmt.Sprint(now), Service: "gateway", Port: 80, Backend: backend, Sure: sure}}
		return req
	}
	req.Events = []api.Event{routed(at, "gateway", 80, backend)}
	req.Events[0].UntilReleased = source == 0 || rng.IntN(20) == 0
	return req
}

func (s *scenario) gatewayRoutes() (all []string) {
	for _, span := range s.RouteHistory(s.services.lookup("gateway"), 0, hop.Forever) {
		all = append(all, fmt.Sprint(span.From, span.Route, span.Disputed, span.changed))
	}
	return all
}

func TestThinningChangesNoRouteAndNoRepeatsVerdict(t *testing.T) {
	var dropped [2]int
	for seed := range uint64(120) {
		rng, whole, thin := rand.New(rand.NewPCG(seed, 0)), newScenario(t), newScenario(t)
		var sent []api.LeaseRequest
		var verdicts [][]Verdict
		apply := func(s *scenario, req *api.LeaseRequest) []Verdict {
			b, err := s.PrepareRequest(req)
			s.must(err)
			s.at++
			out, refusal := s.Apply(s.at, b, whole.fixed)
			if again := s.Weigh(&b, whole.fixed); refusal != nil || again.All != 0 {
				t.Fatalf("seed %d: a request got %v, and its repeat weighs %v", seed, refusal, again)
			}
			return out.TooLate
		}
		for now := 100; now < 180; now += rng.IntN(2) {
			req := nextRouteRequest(rng, now)
			if seed >= 60 && rng.IntN(10) > 0 { // One source says two routes together.
				req = api.LeaseRequest{Source: "source-0", Events: []api.Event{routed(now, "gateway", 80, "cart"), routed(now, "gateway", 80, "search")}}
				req.Events[0].UntilReleased, req.Events[1].UntilReleased = seed%2 == 0, seed%4 < 2
			}
			apply(whole, &req)
			sent, verdicts = append(sent, req), append(verdicts, apply(thin, &req))
			if i := rng.IntN(len(sent)); sent[i].Claims == nil && !slices.Equal(apply(thin, &sent[i]), verdicts[i]) {
				t.Fatalf("seed %d: a repeat of %v got another verdict", seed, sent[i].Events)
			}
			switch rng.IntN(40) {
			case 0:
				before := thin.Weight()
				thin.restart()
				if after := thin.Weight(); after != before {
					t.Fatalf("seed %d: a restart took the weight from %v to %v", seed, before, after)
				}
			case 1:
				end := sec(now - rng.IntN(20))
				for _, s := range []*scenario{whole, thin} {
					s.at++
					s.Retire(s.at, req.Source, end, whole.fixed)
				}
			case 2, 3, 4, 5, 6, 7:
				whole.fixed = max(whole.fixed, sec(now-rng.IntN(5)))
				thin.Thin(whole.fixed, true)
			}
			if got, want := thin.gatewayRoutes(), whole.gatewayRoutes(); !slices.Equal(got, want) {
				t.Fatalf("seed %d: the routes are\n%q, and with every event\n%q", seed, got, want)
			}
		}
		dropped[seed/60] += whole.Records() - thin.Records()
	}
	if min(dropped[0], dropped[1]) < 300 {
		t.Errorf("only %d events were dropped", dropped)
	}
}
