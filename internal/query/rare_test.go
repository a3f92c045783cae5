package query

import (
	"math/rand/v2"
	"testing"
)

func TestRareCallersAtASteadyRateAreNeverSurelyNewOrGone(t *testing.T) {
	perhaps := 0
	for seed := range uint64(100) {
		n, random := newShop(), rand.New(rand.NewPCG(seed, 4))
		for at := 2000.0; at > 0; at -= 40 * random.ExpFloat64() {
			n.Add(0, ago(int(at)), 1, "web", "checkout")
		}
		n.Add(0, ago(150), 1, "cart", "checkout") // Its first call ever.
		for at := 2000; at > 220; at -= 10 {      // It ends early in the base.
			n.Add(0, ago(at), 5, "mobile", "checkout")
		}
		for _, callee := range []string{"checkout", ""} {
			a := changesOf(t, n, Filter{Callee: callee, Range: Range{From: ago(180).UTC(), To: ago(120).UTC()}})
			if len(a.New) != 1 || a.New[0].Caller != "cart" || len(a.Vanished) != 1 || a.Vanished[0].Caller != "mobile" {
				t.Errorf("seed %d has %+v as new, and %+v as gone", seed, a.New, a.Vanished)
			}
			perhaps += a.Doubtful.TotalNew + a.Doubtful.TotalVanished
		}
	}
	if perhaps == 0 {
		t.Error("no rare caller is listed as doubtful")
	}
}

func TestAJobThatRunsAtLeastWeeklyIsNeverSurelyNewOrGone(t *testing.T) {
	for _, period := range []int{7200, 86400, 7 * 86400} {
		n := newShop()
		for _, earlier := range []int{0, period} {
			n.Add(0, ago(150+earlier), 1, "web", "checkout")
			n.Add(0, ago(210+earlier), 1, "cart", "checkout")
		}
		for _, callee := range []string{"checkout", ""} {
			a := changesOf(t, n, Filter{Callee: callee, Range: Range{From: ago(180).UTC(), To: ago(120).UTC()}})
			want(t, []int{a.TotalNew, a.TotalVanished, a.Doubtful.TotalNew, a.Doubtful.TotalVanished}, "[0 0 1 1]")
		}
	}
}

func TestABusyJobThatKeepsItsScheduleIsNeverSurelyNewOrGone(t *testing.T) {
	for _, period := range []int{420, 600, 3600, 86400, 7 * 86400} {
		n := newShop()
		for run := range min(7, 8*86400/period+1) {
			n.Add(0, ago(150+run*period), 500, "web", "checkout")
			n.Add(0, ago(210+run*period), 500, "cart", "checkout")
		}
		steady(n, "mobile", 3000, 180, 50, 0)
		for _, callee := range []string{"checkout", ""} {
			a := changesOf(t, n, Filter{Callee: callee, Range: Range{From: ago(180).UTC(), To: ago(120).UTC()}})
			want(t, changesIn(a), "[cart:gone? mobile:gone web:new?]")
		}
	}
}
