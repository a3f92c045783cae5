package e2e

import (
	"flag"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/tools/bench"
	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/internal/tools/local"
)

var playIncidents = flag.Bool("each-incident", false, "play the fleet's three incidents on twelve nodes")

// How soon answers are right depends on the machine, and is left to the benchmark.
func TestFleetIsExactAndConfirmsNoFalseCallerInEachIncident(t *testing.T) {
	if !*playIncidents {
		t.Skip("it takes over a minute; add -each-incident")
	}
	for _, kind := range []string{fleet.Drain, fleet.Cut, fleet.Reboot} {
		t.Run(kind, func(t *testing.T) {
			plan := &fleet.Plan{Shape: fleet.FourRegions(1).Scaled(0.004), Duration: 24 * time.Second, Rate: 2000, Batch: 50, Stated: true, MaxLate: time.Second}
			if err := plan.Stage(fleet.Incident{Kind: kind, At: 4 * time.Second, Until: 18 * time.Second}); err != nil {
				t.Fatal(err)
			}
			report, err := bench.Run(t.Context(), bench.Options{
				Plan: plan, Part: fleet.Whole, Queries: 12, Log: t.Output(), ProbeCommand: []string{program(), "bench", "probes"},
				Local: bench.Local{Options: local.Options{Dir: t.TempDir(), Binary: program(), Nodes: local.MinNodes, Settings: map[string]string{"close-delay": "2s"}}},
			})
			if err != nil {
				t.Fatal(err)
			}
			s := report.Result.Observed.Regions.Incident
			if !report.Exact || s.Answers != 20*12 || s.Callers == 0 || s.Flaws[bench.FalseCaller]+s.Flaws[bench.Unwarned] > 0 {
				t.Errorf("report:\n%s", report)
			}
		})
	}
}
