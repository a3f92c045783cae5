package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/bench"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// loadFlags are the flags that simulate and bench share.
type loadFlags struct {
	rate, batch         int
	duration            time.Duration
	seed                uint64
	part                fleet.Part
	start               string
	progress, transport string
	shape               string
}

func (f *loadFlags) register(cmd *cobra.Command, rate int, duration time.Duration) {
	f.part = fleet.Whole
	flags := cmd.Flags()
	flags.IntVar(&f.rate, "rate", rate, "flows a second, from the whole fleet")
	flags.DurationVar(&f.duration, "duration", duration, "how long the probes send")
	flags.IntVar(&f.batch, "batch", fleet.DefaultBatch, "flows in a batch; there are rate/batch probes")
	flags.Uint64Var(&f.seed, "seed", 1, "the same seed gives the same fleet")
	flags.Var(&f.part, "part", "play only share i of n, counted from 0")
	flags.StringVar(&f.start, "start", "", "the `TIME` of the first flows, in RFC 3339 or as Unix seconds (default: at once)")
	flags.StringVar(&f.progress, "progress", "inferred", "inferred: leases come up to 90 s late; stated: they are prompt, and sources state their progress")
	flags.StringVar(&f.shape, "shape", "kestrel", "kestrel; clusters (8 networks, 10,000 ranges, 2% failed flows); uniform, ipv6, addresses10x or json")
	flags.StringVar(&f.transport, "transport", string(client.Stream), "how probes send: stream, http or json")
}

// plan returns the plan that the flags ask for. Its Start is zero unless --start is set.
func (f *loadFlags) plan() (*fleet.Plan, error) {
	plan := &fleet.Plan{
		Shape: fleet.Kestrel(f.seed), Rate: f.rate, Batch: f.batch,
		Duration: f.duration.Truncate(time.Second), MaxLate: fleet.MaxLateness,
	}
	if f.shape == "json" {
		f.shape, f.transport = "kestrel", string(client.JSON)
	}
	if err := bench.Vary(plan, f.shape); err != nil {
		return nil, err
	}
	switch f.progress {
	case "inferred":
	case "stated":
		plan.Stated, plan.MaxLate = true, time.Second
	default:
		return nil, fmt.Errorf("--progress %q is not inferred or stated", f.progress)
	}
	if f.start == "" {
		return plan, nil
	}
	if seconds, err := strconv.ParseInt(f.start, 10, 64); err == nil {
		plan.Start = time.Unix(seconds, 0)
	} else if plan.Start, err = time.Parse(time.RFC3339, f.start); err != nil {
		return nil, fmt.Errorf("--start %q is neither an RFC 3339 time nor Unix seconds", f.start)
	}
	return plan, nil
}
