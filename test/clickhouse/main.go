// Command clickhouse plays one simulated fleet into a leasemap cluster and into ClickHouse at the same
// time, checks the final windows of both against the truth, and compares the CPU time that they took.
// journal/against-clickhouse.md has the method.
//
//	npm install --prefix /tmp/chdb --ignore-scripts chdb@3.4.0
//	go run ./test/clickhouse --library /tmp/chdb/node_modules/@chdb/lib-linux-x64-gnu/libchdb.so
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/internal/tools/bench"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// lead is the time that both systems get to start and to take the first leases.
const lead = 12 * time.Second

// shapes are those with one network of IPv4 addresses, which is all that the ClickHouse side handles.
var shapes = []string{"kestrel", "uniform", "jobs", "churn"}

type options struct {
	library, leasemap, dir, spoolDir string
	design, shape                    string
	seed                             uint64
	rate, batch, queries             int
	duration, warmup, correctEvery   time.Duration
	alone                            bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if len(os.Args) == 4 && os.Args[1] == hostCommand {
		err = host(os.Args[2], os.Args[3])
	} else {
		err = compare(ctx, parseFlags())
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "clickhouse:", err)
		os.Exit(1)
	}
}

func parseFlags() (o options) {
	pflag.StringVar(&o.library, "library", "", "the `PATH` of libchdb.so, which is ClickHouse as a library")
	pflag.StringVar(&o.leasemap, "leasemap", "", "the `PATH` of the leasemap program (default: build this checkout's)")
	pflag.StringVar(&o.dir, "dir", os.TempDir(), "where both systems keep their data; the full load needs 60 GB")
	pflag.StringVar(&o.spoolDir, "spool", "/dev/shm", "a `DIR` in memory, through which ClickHouse gets its input")
	pflag.StringVar(&o.design, "design", byIndex, "how ClickHouse corrects its counts: index, scan or rejoin")
	pflag.DurationVar(&o.correctEvery, "correct-every", 2*time.Second, "how often ClickHouse applies the leases that have come")
	pflag.StringVar(&o.shape, "shape", shapes[0], fmt.Sprint("the fleet, one of ", shapes))
	pflag.Uint64Var(&o.seed, "seed", 1, "the same seed gives the same fleet")
	pflag.IntVar(&o.rate, "rate", 5_000_000, "flows a second")
	pflag.IntVar(&o.batch, "batch", fleet.DefaultBatch, "flows in a probe's batch; ClickHouse gets a second of all probes' batches as one")
	pflag.IntVar(&o.queries, "queries", 0, "queries a second, for the callers of a service over 5 minutes")
	pflag.DurationVar(&o.duration, "duration", 3*time.Minute, "how long the probes send")
	pflag.DurationVar(&o.warmup, "warmup", fleet.FirstRedeploy, "how much of the start to leave out of the figures")
	pflag.BoolVar(&o.alone, "alone", false, "run only ClickHouse, to tune it")
	pflag.Parse()
	return o
}

func (o options) check() error {
	switch {
	case o.library == "":
		return errors.New("--library must name libchdb.so, which is in the npm package chdb")
	case !slices.Contains(shapes, o.shape):
		return fmt.Errorf("--shape %q is not one of %v", o.shape, shapes)
	case !slices.Contains([]string{byIndex, byScan, byRejoin}, o.design):
		return fmt.Errorf("--design %q is not index, scan or rejoin", o.design)
	case o.correctEvery < time.Second || o.correctEvery%time.Second != 0 || o.duration%time.Second != 0 || o.warmup%time.Second != 0:
		return errors.New("--correct-every, --duration and --warmup must be whole seconds, and the first at least one")
	case o.queries < 0:
		return errors.New("--queries can't be negative")
	case o.warmup < 0 || o.warmup >= o.duration || o.duration > time.Hour:
		return errors.New("the warm-up must be shorter than the duration, which is at most an hour")
	}
	_, err := os.Stat(o.library)
	return err
}

// plan returns the plan that "leasemap bench" makes of the same flags.
func (o options) plan() (*fleet.Plan, error) {
	plan, err := fleet.Shaped(o.shape, o.seed)
	if err != nil {
		return nil, err
	}
	plan.Rate, plan.Batch, plan.Duration, plan.Warmup, plan.Canaries = o.rate, o.batch, o.duration, o.warmup, true
	plan.Start = time.Now().Add(lead).Truncate(time.Second)
	plan.Schedule(0)
	return plan, plan.Check()
}

func compare(ctx context.Context, o options) (err error) {
	if err := o.check(); err != nil {
		return err
	}
	if o.dir, err = os.MkdirTemp(o.dir, "leasemap-clickhouse-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.dir)
	if o.leasemap == "" && !o.alone {
		o.leasemap = filepath.Join(o.dir, "leasemap")
		build := exec.CommandContext(ctx, "go", "build", "-o", o.leasemap, "github.com/leasemap/leasemap/cmd/leasemap")
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("build leasemap: %w: %s", err, output)
		}
	}
	plan, err := o.plan()
	if err != nil {
		return err
	}
	var theirs outcome
	var ours *bench.Report
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() (err error) {
		theirs, err = playClickHouse(ctx, o, plan)
		return err
	})
	if !o.alone {
		both.Go(func() (err error) {
			ours, err = playLeasemap(ctx, o, plan)
			return err
		})
	}
	if err := both.Wait(); err != nil {
		return err
	}
	if ours != nil && !maps.Equal(ours.Result.Tally.Truth, theirs.truth) {
		return errors.New("the two systems did not get the same flows")
	}
	o.print(ours, theirs)
	return nil
}

// playLeasemap fails unless every final window equals the truth.
func playLeasemap(ctx context.Context, o options, plan *fleet.Plan) (report *bench.Report, err error) {
	run := exec.CommandContext(ctx, o.leasemap, "bench", "--json", "--close-delay=2s", "--dir="+o.dir, "--shape="+o.shape,
		fmt.Sprint("--seed=", o.seed), fmt.Sprint("--rate=", o.rate), fmt.Sprint("--batch=", o.batch), fmt.Sprint("--queries=", o.queries),
		fmt.Sprint("--duration=", o.duration), fmt.Sprint("--warmup=", o.warmup), fmt.Sprint("--start=", plan.Start.Unix()))
	run.Stderr = os.Stderr
	run.Cancel = func() error { return run.Process.Signal(syscall.SIGTERM) }
	output, err := run.Output()
	if err != nil {
		return nil, fmt.Errorf("leasemap bench: %w", err)
	}
	report = new(bench.Report)
	return report, json.Unmarshal(output, report)
}

func (o options) print(ours *bench.Report, theirs outcome) {
	span, flows := (o.duration - o.warmup).Seconds(), float64(theirs.flows)
	fmt.Printf("%s, seed %d: %d flows/s, batch %d, %d queries/s, from %v to %v; all %d final windows are exact\n",
		o.shape, o.seed, o.rate, o.batch, o.queries, o.warmup, o.duration, len(theirs.truth))
	fmt.Printf("ClickHouse %s, by %s every %v: p99 of new edges %.2f s, of corrections %.2f s\n", theirs.version, o.design, o.correctEvery,
		theirs.newEdge.Quantile(0.99).Seconds(), theirs.correction.Quantile(0.99).Seconds())
	line := func(copies string, perCPUSecond float64) {
		fmt.Printf("  %-12s %5.2f cores, %.2fM flows per CPU-second", copies, flows/span/perCPUSecond, perCPUSecond/1e6)
		if ours != nil {
			fmt.Printf("; leasemap takes %.2f times as many", ours.FlowsPerCPUSecond/perCPUSecond)
		}
		fmt.Println()
	}
	line("one copy", flows/theirs.cpu)
	line("three copies", flows/(theirs.cpu+theirs.spareCPU))
	if ours != nil {
		fmt.Printf("leasemap: p99 of new edges %.2f s, of corrections %.2f s\n  three copies %5.2f cores, %.2fM flows per CPU-second\n",
			ours.NewEdge.P99, ours.Correction.P99, ours.FlowsPerSecond/ours.FlowsPerCPUSecond, ours.FlowsPerCPUSecond/1e6)
	}
}
