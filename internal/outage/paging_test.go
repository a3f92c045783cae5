package outage_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/outage"
)

// drawn returns a caller's row, with about so many calls. Each is bad by a chance.
func drawn(random *rand.Rand, caller string, mean, share float64) outage.Row {
	r := row(caller, 0, 0)
	for t := random.ExpFloat64(); t < mean; t += random.ExpFloat64() {
		if r.Calls++; random.Float64() < share {
			r.Bad++
		}
	}
	return r
}

func TestAPartialOutagePagesThoughItsWindowsNeverSettle(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		s, share := new(scene).flows(30, row("web", 200, 0)), 0.1+0.3*random.Float64()
		for n := 1; n <= 21; n++ {
			s.now++
			s.state, _ = outage.Step(s.state, &outage.Window{At: s.now, Flows: outage.Signal{Rows: []outage.Row{drawn(random, "web", 200, share)}}})
			// The Kubernetes source's windows are open for 11, and a redeploy's failures in those must page nobody.
			if pages := len(paging(s.ranked("db"))) > 0; n <= 12 && pages || n == 21 && !pages {
				t.Fatalf("seed %d: after %d open windows, paging is %v", seed, n, pages)
			}
		}
	}
}

// Some calls fail, and then there are none. Their caller may have given up, or be calling new workloads whose leases have not come.
func TestAPartialOutageWhoseCallsHaveStoppedWaitsForItsLeasesNoLonger(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 5))
		s, length := new(scene).flows(30, row("web", 200, 0)), 4+random.IntN(12)
		for n := range 40 {
			s.now++
			w := outage.Window{At: s.now}
			if n < length {
				w.Flows.Rows = []outage.Row{drawn(random, "web", 200*float64(length-n)/float64(length), 0.15)}
			}
			s.state, _ = outage.Step(s.state, &w)
			all := s.ranked("db")
			if pages := len(paging(all)) > 0; n < 18 && pages || n >= 21 && !pages {
				t.Fatalf("seed %d: after %d open windows, the outages are %+v", seed, n, all)
			}
		}
	}
}

// A limit turns away only the calls beyond it. So the truth is a page if a caller gets less than it did, or was the main one.
func TestAMiddleboxIsExcusedOnlyForTurningAwayASurplus(t *testing.T) {
	// A client makes so many calls in a window before the errors, and then so many, of which a share are turned away.
	type client struct{ before, calls, share float64 }
	served, check := client{300, 300, 0}, client{3, 3, 0}
	for name, c := range map[string]struct {
		clients []client
		pages   bool
	}{
		"a new bot":                             {[]client{served, {0, 600, 0.9}}, false},
		"a polite bot turns greedy":             {[]client{served, {20, 600, 0.9}}, false},
		"more bots than clients":                {append(slices.Repeat([]client{{0, 200, 0.8}}, 7), served), false},
		"the main client is shed, beside check": {[]client{check, {300, 300, 0.8}}, true},
		"its surge is shed":                     {[]client{check, {300, 900, 0.6}}, true},
		"one of three clients is shed":          {[]client{served, served, {300, 300, 0.5}}, true},
		"it was shed before the first line":     {[]client{check, {0, 300, 0.5}}, true},
	} {
		for seed := range uint64(10) {
			random, s, paged := rand.New(rand.NewPCG(seed, 3)), new(scene), 0
			for n := range 200 {
				var w outage.Window
				for i, client := range c.clients {
					r := drawn(random, fleetCallers[i], client.before, 0)
					if n >= 40 {
						r = drawn(random, fleetCallers[i], client.calls, client.share)
					}
					if r.Declined = true; r.Calls > 0 {
						w.Errors.Rows = append(w.Errors.Rows, r)
					}
				}
				paged += len(paging(s.repeat(1, w).ranked("gateway")))
			}
			if c.pages && paged < 158 || !c.pages && paged > 0 || !s.state.GoesOn() {
				t.Errorf("%s, seed %d: it paged in %d of 160 windows", name, seed, paged)
				break
			}
		}
	}
}
