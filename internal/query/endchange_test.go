package query

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// endRates gives each sharp change's rate at the end of the range.
func endRates(a *api.ChangesAnswer) (rates []string) {
	for _, c := range slices.Concat(a.Changed, a.Doubtful.Changed) {
		if c.EndRate != nil {
			rates = append(rates, fmt.Sprintf("%s:%.0f", c.Caller, *c.EndRate))
		}
	}
	return slices.Sorted(slices.Values(rates))
}

func TestACallerThatStopsIsAChangeWithinHalfAMinute(t *testing.T) {
	for silence, due := range map[int]string{10: "[]", 20: "[cart:down??]", 60: "[cart:down??]", 120: "[cart:down?]", 200: "[cart:down?]"} {
		n := newShop()
		for at := 600; at > silence; at -= 10 { // By turns on two paths.
			n.Add(0, ago(at), 200, [][]string{{"cart", "checkout"}, {"cart", "gw", "checkout"}}[at/50%2]...)
		}
		for _, f := range lastFiveMinutes {
			want(t, []any{silence, changesIn(changesOf(t, n, f))}, fmt.Sprint([]any{silence, due}))
		}
	}
}

func TestAFinalRangeHasTheChangesAtItsEnd(t *testing.T) {
	for seconds, due := range map[int]string{300: "[falls:down stops:down surges:up]", 1800: "[falls:down? stops:down? surges:up?]"} {
		n := querytest.New(3, "checkout", "stops", "falls", "surges", "retries", "steady", "cron", "rare")
		for caller, after := range map[string][2]int64{"falls": {30}, "surges": {900}, "retries": {900, 900}, "steady": {300}} {
			steady(n, caller, 4000, 300, 300, 0)
			steady(n, caller, 300, 200, after[0], after[1])
		}
		steady(n, "stops", 4000, 300, 200, 0)
		for at := 260; at < 4000; at += 60 {
			n.Add(0, ago(at), 500, "cron", "checkout")
			n.Add(0, ago(at+60), 1, "rare", "checkout")
		}
		for _, f := range lastFiveMinutes {
			f.Range = Range{To: ago(200).UTC(), Since: time.Duration(seconds) * time.Second}
			a := changesOf(t, n, f)
			want(t, [][]string{changesIn(a), endRates(a)}, "["+due+" [falls:3 stops:0 surges:90]]")
		}
	}
}

func TestRandomTrafficHasNoChangeAtItsEnd(t *testing.T) {
	h := newHub(8, slices.Repeat(flowsPerWindow, 15), everyCaller(outageIn(0, 0, 0, 0)))
	for end := 60; end <= hubWindows; end += 5 {
		want(t, endRates(changesOf(t, h.Node, Filter{Range: Range{To: h.start(end).UTC()}})), "[]")
	}
}

func TestDataThatStopsBeforeARangeIsNoFall(t *testing.T) {
	for _, stopped := range []int{90, 58, 30} {
		n := newShop()
		steady(n, "cart", 600, stopped, 100, 0)
		n.Add(0, ago(100), 1, "web", "checkout")
		if stopped < 50 {
			n.Add(0, ago(50), 1, "web", "checkout")
		}
		for i := range n.Parts {
			n.Parts[i].AsOf = ago(stopped)
		}
		for _, f := range lastFiveMinutes {
			f.Since = time.Minute
			a := changesOf(t, n, f)
			want(t, []any{a.Stale, a.Doubtful.TotalVanished, endRates(a)}, "[true 0 []]")
		}
	}
}

func TestAGatewaysOwnCallHasItsLatestRate(t *testing.T) {
	n := newShop()
	giveRole(n, "gw", api.RoleGateway)
	for at := 800; at > 200; at -= 10 {
		relayed(n, at, map[bool]int64{true: 10, false: 50}[at > 500], "gw", "checkout")
	}
	want(t, *changesOf(t, n, Filter{Callee: "checkout", Range: settledRange, Latest: true}).Changed[0].Latest, "{5 false false}")
}

func TestAPeriodicCallerHasNoChangeAtTheEnd(t *testing.T) {
	for _, period := range []int{60, 100, 180, 240, 280} {
		for phase := 0; phase < period; phase += 10 {
			n := newShop()
			for at := 10 + phase; at < 1200; at += period {
				n.Add(0, ago(at), 125, "cart", "checkout")
				steady(n, "web", at, max(0, at-period/2), 50, 0)
			}
			want(t, []any{period, phase, endRates(changesOf(t, n, Filter{Range: settledRange}))}, fmt.Sprint([]any{period, phase, "[]"}))
		}
	}
}
