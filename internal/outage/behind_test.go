package outage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/outagetest"
)

// relayedWindows are those of a gateway that fails at some share for a while. In some it makes no attempt, as a pool may not, and its callers come and go.
func relayedWindows(seed uint64) (windows []outage.Window) {
	r := rand.New(rand.NewPCG(seed, 1))
	since, length, rise, top, pauses := 10+r.IntN(50), 5+r.IntN(300), 1+r.IntN(2)*r.IntN(100), 0.1+r.Float64(), r.Float64()/2
	for i := range since + length + 30 {
		row, share := outage.Row{Path: outage.Path{Caller: "gateway", Relay: true}, Port: 80}, 0.01
		if i >= since && i < since+length {
			share += top * min(1, float64(i-since+1)/float64(rise))
		}
		if r.Float64() >= pauses {
			for range 5 + r.IntN(40) {
				if row.Calls++; r.Float64() < share {
					row.Bad++
				}
			}
		}
		for _, caller := range []string{"a", "b", "c"} {
			if r.IntN(3) > 0 {
				row.Behind = append(row.Behind, outage.Entry{Path: outage.Path{Caller: caller, Via: "gateway"}, Calls: 1 + r.Int64N(100)})
			}
		}
		windows = append(windows, outage.Window{At: outagetest.First + hop.Window(i), Finality: outage.Final, OpenPorts: []uint16{80}, Flows: outage.Signal{Rows: []outage.Row{row}}})
	}
	return windows
}

// entered sums the calls that a victim behind a relay made in its time.
func entered(windows []outage.Window, v outage.Victim) (calls int64) {
	for _, w := range windows {
		for _, r := range w.Flows.Rows {
			for _, e := range r.Behind {
				if e.Path == v.Path && w.At >= v.Since && (v.Until == 0 || w.At < v.Until) {
					calls += e.Calls
				}
			}
		}
	}
	return calls
}

func TestCallersBehindARelayHaveTheCountsOfTheirTimes(t *testing.T) {
	checked := 0
	for seed := *firstSeed; seed < *firstSeed+uint64(*stories); seed++ {
		windows := relayedWindows(seed)
		if seed%8 == 1 {
			windows = outagetest.Jumble(seed).Services[0].Final
		}
		var state outage.State
		for i := range windows {
			var outages []outage.Outage
			if state, outages = outage.Step(state, &windows[i]); i%7 == 0 {
				outages = append(outages, state.Ongoing()...)
			}
			for _, o := range outages {
				for _, v := range o.Victims {
					if !v.Behind {
						continue
					}
					checked++
					if want := entered(windows[:i+1], v); v.Calls != want {
						t.Fatalf("seed %d, window %d: %v has %d calls from %d to %d, not %d", seed, i, v.Path, v.Calls, v.Since, v.Until, want)
					}
				}
			}
		}
	}
	if checked < *stories {
		t.Errorf("only %d victims were behind a relay", checked)
	}
}
