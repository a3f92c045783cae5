package outage_test

import (
	"testing"

	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/outagetest"
)

// Each screen stands in for three settled windows and ten open ones, as in a cluster.
func TestAScreenPassesNoWindowThatOpensAnOutage(t *testing.T) {
	passed, stopped := 0, 0
	try := func(seed uint64, state outage.State, final, open []outage.Window) {
		screen, withheld := state.Screen(), state.Withheld()
		for i, w := range open[:min(13, len(open))] {
			if i < 3 {
				w = final[i]
				w.Finality = outage.Settled
			}
			if screen = screen.Step(&w); screen == nil {
				stopped++
				return
			}
			passed++
			if state, _ = outage.Step(state, &w); state.GoesOn() || state.Withheld() != withheld {
				t.Fatalf("seed %d: a screen passed window %d, which has %+v", seed, w.At, state.Ongoing())
			}
		}
	}
	for seed := range uint64(outagetest.Plots) {
		for _, service := range outagetest.New(seed).Services {
			var state outage.State
			for from := range service.Final {
				if from%7 == 0 && !state.GoesOn() {
					try(seed, state, service.Final[from:], service.Open[from:])
				}
				state, _ = outage.Step(state, &service.Final[from])
			}
		}
	}
	if stopped == 0 || passed < 2*stopped {
		t.Errorf("screens passed %d windows, and stopped at %d", passed, stopped)
	}
}
