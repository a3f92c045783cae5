package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// copies is how many nodes store each flow.
	copies = 3
	// The printed report lists at most so many nodes and wrong windows.
	nodesShown, wrongShown = 10, 2
)

// A Report is a run's figures.
type Report struct {
	// Exact is true if every window became final and equals the truth, and no reader got a wrong answer.
	Exact bool  `json:"exact"`
	Check Check `json:"check"`
	// TooSlow lists the bounds on waits that a run with a fault or a crowd broke.
	TooSlow []string `json:"too_slow,omitempty"`
	// Missed lists the goals for a fleet's answers that the run did not reach.
	Missed []string `json:"missed,omitempty"`

	// The rates, the CPU and the disk figures cover the plan's steady span.
	FlowsPerSecond    float64 `json:"flows_per_second"`
	FlowsPerCPUSecond float64 `json:"flows_per_cpu_second"`
	// Cores gives each node's CPU seconds a second.
	Cores           []float64 `json:"cores"`
	BusiestOverMean float64   `json:"busiest_over_mean"`
	// PeakRSS is the largest of any node, and RSSTrend the steepest, in bytes a minute.
	PeakRSS  float64 `json:"peak_rss"`
	RSSTrend float64 `json:"rss_trend"`
	// The disk figures are per copy, and 0 where they are not known.
	LogBytesPerFlow     float64 `json:"log_bytes_per_flow"`
	WrittenBytesPerFlow float64 `json:"written_bytes_per_flow"`

	Acknowledgement Percentiles `json:"acknowledgement"`
	NewEdge         Percentiles `json:"new_edge"`
	Correction      Percentiles `json:"correction"`
	Finality        Percentiles `json:"finality"`
	Query           Percentiles `json:"query"`

	// Upset comes with a surge or a cut.
	Upset *UpsetReport `json:"upset,omitempty"`

	// Result is what the figures come from.
	Result *Result `json:"result"`
}

// Percentiles sum up waits, in seconds.
type Percentiles struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

func percentiles(h fleet.Histogram) Percentiles {
	return Percentiles{h.Count, h.Quantile(0.5).Seconds(), h.Quantile(0.99).Seconds(), h.Max.Seconds()}
}

func newReport(result *Result, check Check) *Report {
	waits := result.Observed.Waits
	wrong, slow := result.Observed.Readings.judge()
	check.Wrong = append(check.Wrong, wrong...)
	r := &Report{
		Exact: len(check.Wrong) == 0, Check: check, Result: result,
		Acknowledgement: percentiles(result.Tally.Waits), NewEdge: percentiles(waits.NewEdge),
		Correction: percentiles(waits.Correction), Finality: percentiles(waits.Finality), Query: percentiles(waits.Query),
	}
	r.Upset = newUpsetReport(result)
	if f := result.Observed.Fault; f != nil {
		r.TooSlow = f.judge(waits, result.Plan.Duration)
	}
	if regions := result.Observed.Regions; regions != nil {
		r.Missed = regions.judge()
	}
	r.TooSlow = append(r.TooSlow, slow...)
	span, flows := (result.Plan.Duration - result.Plan.Warmup).Seconds(), float64(result.Tally.Steady)
	var cpu, busiest, log, written float64
	for i, node := range result.Observed.Nodes {
		r.Cores = append(r.Cores, node.CPUSeconds/span)
		cpu, busiest = cpu+node.CPUSeconds, max(busiest, node.CPUSeconds)
		log, written = log+node.LogBytes, written+node.WrittenBytes
		r.PeakRSS = max(r.PeakRSS, node.PeakRSS)
		if i == 0 || node.RSSTrend > r.RSSTrend {
			r.RSSTrend = node.RSSTrend
		}
	}
	r.FlowsPerSecond, r.FlowsPerCPUSecond = flows/span, ratio(flows, cpu)
	r.BusiestOverMean = ratio(busiest*float64(len(r.Cores)), cpu)
	r.LogBytesPerFlow, r.WrittenBytesPerFlow = ratio(log, copies*flows), ratio(written, copies*flows)
	return r
}

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

// String returns the report for people, in under 1,800 characters.
func (r *Report) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-16s"+format+"\n", append([]any{label}, args...)...)
	}
	plan, tally, seen := r.Result.Plan, r.Result.Tally, r.Result.Observed
	line("fleet", "%s", plan.Describe())
	line("load", "%d flows/s for %v, batch %d, %d sources, %s, %d queries/s, seed %d",
		plan.Rate, plan.Duration, plan.Batch, plan.Sources(), seen.Transport, seen.QueryRate, plan.Shape.Seed)
	if seen.Nodes == nil && seen.Hints != nil { // A replay measures nothing else.
		seen.Hints.print(line)
		r.printCheck(line)
		return b.String()
	}
	line("steady span", "%v to %v: %.0f flows/s acknowledged", plan.Warmup, plan.Duration, r.FlowsPerSecond)
	line("refusals", "%d (%d retries); flows given up %d, late %d; lease events too late %d",
		tally.Refusals, tally.Retries, tally.GivenUp, tally.Late, seen.TooLateEvents)
	if f := seen.Fault; f != nil {
		line("fault", "%v", f)
	}
	if c := seen.Waits.CatchUp; c != nil {
		line("lease outage", "%s", c.describe(plan.Outage))
	}
	if s := seen.Waits.Silence; s != nil {
		s.print(line)
	}
	r.printUpset(line)
	r.printUsage(line)
	r.printZones(line)
	r.printWaits(line)
	seen.Readings.print(line)
	r.printLaps(line)
	r.printRegions(line)
	if seen.Hints != nil {
		seen.Hints.print(line)
	}
	r.printCheck(line)
	if seen.Stages != nil {
		line("ns a flow", "%s", seen.Stages.describe(ratio(float64(tally.Steady), r.FlowsPerCPUSecond), float64(tally.Steady)))
	}
	caveat := ""
	if plan.Warmup < SettledWarmup {
		caveat = fmt.Sprintf("; for a figure that lasts, warm up for %v", SettledWarmup)
	}
	line("efficiency", "%.0f flows per server CPU-second%s", r.FlowsPerCPUSecond, caveat)
	return b.String()
}

type linePrinter func(label, format string, args ...any)

func (r *Report) printCheck(line linePrinter) {
	for _, wrong := range r.Check.Wrong[:min(wrongShown, len(r.Check.Wrong))] {
		line("wrong", "%.260s", wrong)
	}
	if len(r.TooSlow) > 0 {
		line("too slow", "%s", strings.Join(r.TooSlow, "; "))
	}
	if r.Exact {
		line("check", "exact: %d final windows, %d flows, no false edge", r.Check.Windows, r.Check.Flows)
	} else {
		line("check", "FAILED: %d faults in %d final windows, %d false edges", len(r.Check.Wrong), r.Check.Windows, r.Check.FalseEdges)
	}
}

func (r *Report) printUsage(line linePrinter) {
	var cores, held float64
	unread := 0
	for i, node := range r.Result.Observed.Nodes {
		cores, held, unread = cores+r.Cores[i], max(held, node.HeldBytes), unread+node.Unread
	}
	each := fmt.Sprintf("%.2f", r.Cores)
	if len(r.Cores) > nodesShown {
		each = fmt.Sprintf("[%.2f to %.2f]", slices.Min(r.Cores), slices.Max(r.Cores))
	}
	if unread > 0 {
		each += fmt.Sprintf(" (%d readings missed)", unread)
	}
	line("cpu", "%.2f cores on %d nodes %s; busiest/mean %.2f", cores, len(r.Cores), each, r.BusiestOverMean)
	line("memory", "peak RSS %s; steepest trend in the second half %+.0f MiB/min", formatBytes(r.PeakRSS), r.RSSTrend/(1<<20))
	line("disk", "bytes a flow a copy: log %s, all writes %s; most held by a node %s",
		formatKnown(r.LogBytesPerFlow), formatKnown(r.WrittenBytesPerFlow), formatBytes(held))
}

func (r *Report) printWaits(line linePrinter) {
	line("waits", "%9s %9s %9s %9s", "p50", "p99", "max", "count")
	row := func(label string, p Percentiles) {
		if p.Count == 0 {
			line("  "+label, "none while the load ran")
			return
		}
		line("  "+label, "%9s %9s %9s %9d", formatSeconds(p.P50), formatSeconds(p.P99), formatSeconds(p.Max), p.Count)
	}
	row("acknowledged", r.Acknowledgement)
	row("new edge", r.NewEdge)
	if r.Upset != nil {
		row(" afterwards", r.Upset.NewEdge)
	}
	waits := r.Result.Observed.Waits
	if s := waits.Silence; s != nil {
		row(" on return", percentiles(s.Returning))
		row("confirmed", percentiles(s.Confirmed))
	}
	row("correction", r.Correction)
	row("final", r.Finality)
	row("query", r.Query)
	for _, kind := range slices.Sorted(maps.Keys(waits.Heavy)) {
		row(kind, percentiles(waits.Heavy[kind]))
	}
	if r.Result.Observed.Fault != nil {
		row("fault: edge", percentiles(waits.NewEdgeInFault))
		row("fault: corr.", percentiles(waits.CorrectionInFault))
	}
	if r.Result.Plan.Burst {
		line("  whole burst", "corrected in %s", formatSeconds(waits.Burst.Seconds()))
	}
	if waits.Missed+waits.FailedQueries+waits.DoubtfulQueries > 0 {
		line("  trouble", "%d canaries missed for %v; %d queries failed, %d were stale or partial",
			waits.Missed, canaryLimit, waits.FailedQueries, waits.DoubtfulQueries)
	}
}

func formatSeconds(s float64) string {
	if s < time.Second.Seconds() {
		return fmt.Sprintf("%.1f ms", s*1000)
	}
	return fmt.Sprintf("%.2f s", s)
}

func formatBytes(bytes float64) string {
	if bytes == 0 {
		return "unknown"
	}
	return fmt.Sprintf("%.0f MiB", math.Ceil(bytes/(1<<20)))
}

func formatKnown(value float64) string {
	if value == 0 {
		return "unknown"
	}
	return fmt.Sprintf("%.1f", value)
}
