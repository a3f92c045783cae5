package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/internal/tools/fleet/fleettest"
)

const probesArgument = "play-job"

func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, probesArgument) {
		os.Exit(m.Run())
	}
	if err := PlayJob(context.Background(), os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// playParts runs a short overload in two parts, and returns their results as a
// user would carry them: through JSON.
func playParts(t *testing.T, target Target) []*Result {
	start := time.Now().Add(time.Second).UTC()
	var parts errgroup.Group
	lines := make([][]byte, 2)
	for i, part := range fleet.Whole.Split(len(lines)) {
		parts.Go(func() error {
			plan := &fleet.Plan{
				Shape: fleet.Kestrel(7).Scaled(0.001), Start: start, Duration: 3 * time.Second,
				Rate: 1200, Batch: 20, GiveUp: true, MinLate: fleet.MaxLateness, MaxLate: fleet.MaxLateness,
			}
			plan.Shape.ChurnEvery = 50 * time.Millisecond
			result, err := RunPart(t.Context(), Options{
				Plan: plan, Part: part, Queries: 5, Target: target, Log: io.Discard,
				ProbeCommand: []string{os.Args[0], probesArgument},
			})
			lines[i], _ = json.Marshal(result)
			return err
		})
	}
	if err := parts.Wait(); err != nil {
		t.Fatal(err)
	}
	results, err := ReadResults(bytes.NewReader(bytes.Join(lines, []byte("\n"))))
	if err != nil {
		t.Fatal(err)
	}
	return results
}

// moveFlow takes a flow from the busiest row, so that no total changes.
func moveFlow[R any](rows []R, flows func(*R) *int64) {
	if len(rows) > 1 {
		slices.SortFunc(rows, func(a, b R) int { return int(*flows(&b) - *flows(&a)) })
		*flows(&rows[0])--
		*flows(&rows[1])++
	}
}

func eachEdge(change func(*api.Edge)) fleettest.Faults {
	return fleettest.Faults{Edges: func(a *api.EdgesAnswer) {
		for i := range a.Edges {
			change(&a.Edges[i])
		}
	}}
}

var plantedFaults = []struct {
	name      string
	faults    fleettest.Faults
	complaint string
}{
	{"late leases ignored", fleettest.Faults{NoLastLeases: true}, "false edge"},
	{"a flow on the wrong hop", fleettest.Faults{Hops: func(a *api.HopsAnswer) {
		moveFlow(a.Hops, func(h *api.Hop) *int64 { return &h.Flows })
	}}, "flows are on the wrong hops"},
	{"a flow on another real edge", fleettest.Faults{Edges: func(a *api.EdgesAnswer) {
		moveFlow(a.Edges, func(e *api.Edge) *int64 { return &e.Flows })
	}}, "flows are on the wrong edges"},
	{"a flow on the wrong relay", fleettest.Faults{Edges: func(a *api.EdgesAnswer) {
		moveFlow(a.Relays, func(r *api.Relay) *int64 { return &r.Flows })
	}}, "flows are on the wrong relays"},
	{"flows counted twice", eachEdge(func(e *api.Edge) { e.Flows *= 2 }), "edges have"},
	{"paths left out", eachEdge(func(e *api.Edge) { e.Via = nil }), "false edge"},
	{"a guess at the gateway's backend", eachEdge(func(e *api.Edge) {
		if e.Unresolved {
			e.Callee, e.Via, e.Unresolved = fleet.Cart, []string{fleet.Gateway}, false
		}
	}), "false edge"},
}

func TestRunInPartsUnderRefusals(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := fleettest.Start(t)
	cluster.SetFaults(fleettest.Faults{RefuseOneIn: 3})
	target := Target{Nodes: []string{cluster.Addr}, Transport: client.HTTP}
	results := playParts(t, target)
	verify := func(t *testing.T) *Report {
		report, err := Verify(t.Context(), target, results, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		if len(report.String()) > 1800 {
			t.Errorf("the report is too long:\n%s", report)
		}
		return report
	}

	t.Run("the truth covers just what was acknowledged", func(t *testing.T) {
		r := verify(t)
		const offered, canaries = 3 * 1200, 3 * 20
		if tally := r.Result.Tally; !r.Exact || tally.GivenUp == 0 || r.Check.Flows+tally.GivenUp != offered+canaries ||
			r.NewEdge.Count != canaries || r.Query.Count != 3*5 || r.Cores[0] <= 0 {
			t.Errorf("report:\n%s", r)
		}
	})
	for _, planted := range plantedFaults {
		t.Run(planted.name, func(t *testing.T) {
			cluster.SetFaults(planted.faults)
			if r := verify(t); r.Exact || !strings.Contains(strings.Join(r.Check.Wrong, "\n"), planted.complaint) {
				t.Errorf("want a failure with %q, got:\n%s", planted.complaint, r)
			}
		})
	}
	t.Run("parts must be the whole of one run", func(t *testing.T) {
		other, plan := *results[1], *results[1].Plan
		plan.Shape.Seed++
		other.Plan = &plan
		for complaint, given := range map[string][]*Result{
			"part 1/2 is missing": results[:1], "given twice": {results[0], results[1], results[1]},
			"different flags": {results[0], &other},
		} {
			if _, err := combine(given); err == nil || !strings.Contains(err.Error(), complaint) {
				t.Errorf("got %v, want %q", err, complaint)
			}
		}
	})
}

func TestCPUOfAKilledNodeStillCounts(t *testing.T) {
	var cpu odometer
	cpu.set(100, 4)
	cpu.set(100, 9)
	cpu.set(200, 12) // The new process has already used more than the old one did.
	if cpu.total != 21 {
		t.Errorf("total is %v, want 21", cpu.total)
	}
}

func TestSlope(t *testing.T) {
	if got := slope([]float64{5, 7, 9, 11}); got != 2 || slope([]float64{5}) != 0 {
		t.Errorf("slope is %v, want 2", got)
	}
}

func TestMemoryCapFindsEitherCgroupVersion(t *testing.T) {
	for _, name := range []string{"memory.max", "memory.limit_in_bytes"} {
		dir := t.TempDir()
		if capMemory(dir, 4096) == nil {
			t.Error("an ordinary directory was taken for a cgroup")
		}
		if err := os.WriteFile(filepath.Join(dir, name), []byte("max"), 0o644); err != nil {
			t.Fatal(err)
		}
		err := capMemory(dir, 4096)
		if limit, _ := os.ReadFile(filepath.Join(dir, name)); err != nil || string(limit) != "4096" {
			t.Errorf("%s holds %q: %v", name, limit, err)
		}
	}
}

func TestResultOfAnotherVersionIsRefused(t *testing.T) {
	if _, err := ReadResults(strings.NewReader(`{"version": 1}`)); err == nil || !strings.Contains(err.Error(), "has version 1") {
		t.Errorf("got %v", err)
	}
}

func FuzzReadResults(f *testing.F) {
	plan := &fleet.Plan{Shape: fleet.Kestrel(1), Rate: 1, Batch: 1, Duration: time.Second}
	valid, _ := json.Marshal(Result{Version: resultVersion, Plan: plan, Part: fleet.Whole, Observed: &Observed{}})
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		results, _ := ReadResults(bytes.NewReader(data))
		if whole, err := combine(results); err == nil && newReport(whole, Check{}).String() == "" {
			t.Error("the report is empty")
		}
	})
}
