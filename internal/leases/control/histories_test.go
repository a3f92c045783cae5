package control

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// The sender does as the Go client does. Any of its requests may also come again much later, and
// its heartbeats may come only then.
func TestProgressWaitsForAllThatASoundLeaseSourceOwesAndThenMoves(t *testing.T) {
	for seed := range uint64(1000) {
		s, r := newScenario(t), rand.New(rand.NewPCG(seed, 0))
		var sent []api.LeaseRequest
		var story []string
		run, clock, stated, ended, retired := 0, 100, 0, false, false
		send := func(req api.LeaseRequest) {
			story = append(story, fmt.Sprint(req.Run, ":", req.CompleteBefore.Sub(at(0)).Seconds(), " ", req.Last))
			s.send(req)
			a := s.source("a")
			retired = retired && a.State == api.SourceRetired
			// Each run owes whatever happens from the present on.
			if !retired && (a.Stopped() != ended || !ended && a.Progress > sec(clock)) {
				t.Fatalf("seed %d: at %d s it is %s at %v, after %q", seed, clock, a.State, a.Progress.UTC().Sub(at(0)), story)
			}
		}
		next := func(last bool) api.LeaseRequest {
			req := api.LeaseRequest{Source: "a", Run: fmt.Sprint("run", run), CompleteBefore: at(stated), Last: last}
			if !last {
				stated = max(stated, clock-r.IntN(30))
				req.CompleteBefore = at(stated)
			}
			sent = append(sent, req)
			return req
		}
		report := func() {
			req := next(false)
			req.Events, ended = acquired(clock, fmt.Sprint("cart-", clock)), false
			sent[len(sent)-1] = req
			send(req)
		}
		report()
		for range 60 {
			clock += r.IntN(4)
			switch kind := r.IntN(12); {
			case kind < 5:
				send(sent[r.IntN(len(sent))])
			case kind == 5 && !ended:
				s.change(api.Retire, "a")
				story, retired = append(story, "retire"), true
			case kind == 6 || ended: // It starts again, maybe after a crash, and may state less than before.
				run, stated = run+1, 0
				report()
			case kind == 7:
				next(false)
			case kind == 8 && !retired:
				ended = true
				send(next(true))
			default:
				report()
			}
		}
		run, clock = run+1, clock+40
		if report(); retired || s.source("a").Progress != sec(stated) {
			t.Fatalf("seed %d: progress does not reach %d s, after %q", seed, stated, story)
		}
	}
}
