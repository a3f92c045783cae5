package bench

import (
	"fmt"
	"time"

	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// A Lap has the waits that began in one stretch of a run, so that one run can time several
// faults that are made from outside.
type Lap struct {
	From       time.Duration   `json:"from"`
	NewEdge    fleet.Histogram `json:"new_edge"`
	Correction fleet.Histogram `json:"correction"`
}

// lapOf returns the lap of a wait. The first starts when the warm-up ends.
func (w *watcher) lapOf(began time.Time) *Lap {
	into := began.Sub(w.plan.Start) - w.plan.Warmup
	if w.lap == 0 || into < 0 {
		return new(Lap)
	}
	laps := &w.waits.Laps
	for len(*laps) <= int(into/w.lap) {
		*laps = append(*laps, Lap{From: w.plan.Warmup + time.Duration(len(*laps))*w.lap})
	}
	return &(*laps)[into/w.lap]
}

func (r *Report) printLaps(line linePrinter) {
	for _, lap := range r.Result.Observed.Waits.Laps {
		edges, corrections := percentiles(lap.NewEdge), percentiles(lap.Correction)
		line(fmt.Sprint("lap ", lap.From), "new edge p99 %s, max %s; correction p99 %s",
			formatSeconds(edges.P99), formatSeconds(edges.Max), formatSeconds(corrections.P99))
	}
}
