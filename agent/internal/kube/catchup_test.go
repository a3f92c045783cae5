package kube

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// catchUp is see for changes that all arrive at once.
func (p *play) catchUp(seconds float64, changes ...func(*play)) {
	p.now = at(seconds)
	for _, change := range changes {
		change(p)
	}
	p.see(seconds)
}

func lists(endpoints ...string) func(*play) {
	return func(p *play) { p.put(newerThanPods(listing("ns", "legacy", endpoints...))[1]) }
}

// One source takes a snapshot after each edit of a slice, and another gets several edits at once.
func TestSourceThatCatchesUpHasNoRouteThatAWatchingOneLacks(t *testing.T) {
	all, routes := []string{one, two, "10.0.9.3"}, 0
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 106, 132} {
		rng, watching, lagging := rand.New(rand.NewPCG(seed, 0)), newPlay(t), newPlay(t)
		for _, p := range []*play{watching, lagging} {
			for i, address := range all {
				p.put(madeAt(-2000, podOf(fmt.Sprint("s", i), address, runs(0))))
			}
			p.see(10, newerThanPods(listing("ns", "legacy", one))...)
		}
		var waiting []func(*play)
		for now := 11.0; now <= 30; now++ {
			edit := lists(slices.DeleteFunc(slices.Clone(all), func(string) bool { return rng.IntN(3) > 0 })...)
			watching.see(now - 0.25)
			watching.catchUp(now, edit)
			if waiting = append(waiting, edit); rng.IntN(3) == 0 || now == 30 {
				lagging.catchUp(now, waiting...)
				lagging.see(now + 0.75)
				waiting = nil
			}
		}
		for now := 10.5; now < 30; now++ {
			for _, c := range lagging.Routes("ns/legacy.svc", 80, at(now)) {
				if routes++; !slices.ContainsFunc(watching.Routes("ns/legacy.svc", 80, at(now)), func(w api.Claim) bool { return w.Backend == c.Backend }) {
					t.Errorf("seed %d: at %v s the Service did not lead to %q", seed, now, c.Backend)
				}
			}
		}
	}
	if routes < 60 {
		t.Errorf("only %d routes were claimed", routes)
	}
}
