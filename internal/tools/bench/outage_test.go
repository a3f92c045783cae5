package bench

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/internal/tools/fleet/fleettest"
)

func TestOutageIsTimedUntilSettlingIsLevel(t *testing.T) {
	slowtest.SkipIfShort(t)
	for verdict, behind := range map[string]time.Duration{"; settled in": 0, "NOT settled": 30 * time.Second} {
		t.Run(verdict, func(t *testing.T) {
			t.Parallel()
			cluster := fleettest.Start(t)
			cluster.SetFaults(fleettest.Faults{Settled: func() time.Time { return time.Now().Add(-behind) }})
			plan := &fleet.Plan{
				Shape: fleet.Kestrel(7).Scaled(0.001), Start: time.Now().Add(time.Second), Duration: time.Second,
				Rate: 40, Batch: 20, Stated: true,
			}
			StageOutage(plan, fleet.Outage{Length: 2 * time.Second, Speed: 1})
			report, err := Run(t.Context(), Options{
				Plan: plan, Part: fleet.Whole, Log: io.Discard, ProbeCommand: []string{os.Args[0], probesArgument},
				Target: Target{Nodes: []string{cluster.Addr}, Transport: client.HTTP},
			})
			if err != nil || !report.Exact || !strings.Contains(report.String(), verdict) {
				t.Errorf("%v:\n%v", err, report)
			}
		})
	}
}
