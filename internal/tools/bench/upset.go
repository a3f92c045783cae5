package bench

import (
	"fmt"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// A surge's first seconds fill the cluster's queues, so they are left out of its rate.
	fillSeconds = 5
	// The printed report gives the rate in this many spans.
	spansShown = 16
)

// An UpsetReport says how a cluster took a surge or a cut.
type UpsetReport struct {
	// Offered and Taken are in flows a second, during the upset.
	Offered float64 `json:"offered"`
	Taken   float64 `json:"taken"`
	// DrainedAfter is the seconds from its end until the probes were under a second behind.
	DrainedAfter float64 `json:"drained_after"`
	// NewEdge is for the canaries from fleet.RecoveryTime after its end.
	NewEdge Percentiles `json:"new_edge"`
}

func newUpsetReport(result *Result) *UpsetReport {
	plan, seconds := result.Plan, result.Tally.Seconds
	if plan.Upset == (fleet.Upset{}) {
		return nil
	}
	from, until := int(plan.Upset.From/time.Second), int(plan.Upset.Until/time.Second)
	r := &UpsetReport{
		Offered: float64(plan.Rate * plan.Upset.Times), Taken: rateIn(seconds, min(from+fillSeconds, until-1), until),
		NewEdge: percentiles(result.Observed.Waits.Recovered),
	}
	// What has been acknowledged, and is due later, is the rate for each second that is left.
	left := result.Tally.Acknowledged
	for second, flows := range seconds {
		left -= flows
		r.DrainedAfter = float64(second + 1 - until)
		if second >= until && left <= int64(plan.Rate)*int64(max(0, plan.Seconds()-second)+1) {
			break
		}
	}
	return r
}

// rateIn returns the mean of some seconds. Those past the last had no flows.
func rateIn(seconds []int64, from, until int) float64 {
	var sum int64
	for _, flows := range seconds[min(from, len(seconds)):min(until, len(seconds))] {
		sum += flows
	}
	return ratio(float64(sum), float64(until-from))
}

func (r *Report) printUpset(line linePrinter) {
	if r.Upset == nil {
		return
	}
	u, seconds := r.Result.Plan.Upset, r.Result.Tally.Seconds
	line("upset", "%v to %v: %.0f flows/s offered, %.0f taken; backlogs were in %.0f s later",
		u.From, u.Until, r.Upset.Offered, r.Upset.Taken, r.Upset.DrainedAfter)
	span := 5 * (1 + len(seconds)/(5*spansShown))
	var rates []string
	for from := 0; from < len(seconds); from += span {
		rates = append(rates, fmt.Sprintf("%.1f", rateIn(seconds, from, from+span)/1e6))
	}
	line("", "millions a second, by %d s: %s", span, strings.Join(rates, " "))
}
