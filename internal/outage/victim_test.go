package outage_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

// comingAndGoing also returns each caller's calls. Each has its own share of bad ones, which changes now and then.
func comingAndGoing(seed uint64) (*scene, map[string]map[hop.Window]outage.Count) {
	random, s := rand.New(rand.NewPCG(seed, 0)), new(scene)
	shares, sent := make([]float64, 2+random.IntN(5)), map[string]map[hop.Window]outage.Count{}
	for range 40 {
		var rows []outage.Row
		isChanging := random.IntN(6) == 0
		for i := range shares {
			if isChanging {
				shares[i] = []float64{0, 0, 0.02, 0.06, 0.3}[random.IntN(5)]
			}
			r := row(fmt.Sprint("caller-", i), random.Int64N(60)*int64(min(1, random.IntN(3))), 0)
			for range r.Calls {
				if random.Float64() < shares[i] {
					r.Bad++
				}
			}
			if sent[r.Caller] == nil {
				sent[r.Caller] = map[hop.Window]outage.Count{}
			}
			if sent[r.Caller][s.now+1] = r.Count; r.Calls > 0 {
				rows = append(rows, r)
			}
		}
		s.flows(1, rows...)
	}
	return s, sent
}

func TestAVictimThatHasEndedHasJustTheCallsOfItsWindows(t *testing.T) {
	checked := 0
	for seed := range uint64(3000) {
		s, sent := comingAndGoing(seed)
		for _, o := range s.ended {
			for _, v := range o.Victims {
				var want outage.Count
				for at := v.Since; at < v.Until; at++ {
					want.Calls, want.Bad = want.Calls+sent[v.Caller][at].Calls, want.Bad+sent[v.Caller][at].Bad
				}
				if checked++; v.Count != want || v.Until > o.Until {
					t.Errorf("seed %d: %s has %+v in [%d, %d), and made %+v; its outage ends at %d", seed, v.Caller, v.Count, v.Since, v.Until, want, o.Until)
				}
			}
		}
	}
	if checked < 1000 {
		t.Errorf("only %d victims have ended", checked)
	}
}
