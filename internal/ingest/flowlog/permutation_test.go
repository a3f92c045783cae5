package flowlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// lives returns all that a probe sends in some runs, one after the other. Each ends or dies, and the
// last ends if ends is set. The probe states its progress or not.
func lives(r *rand.Rand, states, ends bool) (sent []request) {
	now, runs := 10, 1+r.IntN(3)
	for run := range runs {
		next := request{run: fmt.Sprint("run", run), since: now}
		var seq uint64
		for left := 1 + r.IntN(4); left > 0; left-- {
			now += 1 + r.IntN(20)
			if next.seq, next.flows = 0, nil; r.IntN(3) > 0 {
				seq++
				next.seq, next.flows = seq, []int{now}
			}
			if states {
				next.states = now
			}
			next.last = left == 1 && (run == runs-1 && ends || run < runs-1 && r.IntN(2) == 0)
			if next.last && !states && next.seq == 0 { // Nothing would tell the run's batches from those of a sender that goes on.
				next.seq, next.flows = seq+1, []int{now}
			}
			sent = append(sent, next)
		}
		now += r.IntN(3)
	}
	return sent
}

func TestASourceStandsTheSameInEveryOrderOfItsRequests(t *testing.T) {
	wrong := 0
	for seed := range uint64(2000) {
		r, ends := rand.New(rand.NewPCG(seed, 0)), seed%4 < 2
		sent := lives(r, seed%2 == 0, ends)
		var first string
		for order := range 6 {
			c := &incident{T: t, state: newState(0, 1), clock: 1000}
			c.Clock = at(c.clock)
			for _, req := range sent {
				c.apply(req.header(), req.flows...)
			}
			src := c.Sources[0]
			got := fmt.Sprint(src.State, " at ", (src.Progress-at(0))/1e9, " with the gaps ", src.gaps())
			if order == 0 {
				first = got
			}
			if got != first || (src.State == api.SourceEnded) != ends {
				if wrong++; wrong < 5 {
					t.Errorf("seed %d: the source is %s, and in order it is %s, after %+v", seed, got, first, sent)
				}
				break
			}
			sent = append(slices.Clone(sent), sent[r.IntN(len(sent))])
			r.Shuffle(len(sent), func(i, j int) { sent[i], sent[j] = sent[j], sent[i] })
		}
	}
	if wrong > 0 {
		t.Errorf("the order matters in %d histories", wrong)
	}
}
