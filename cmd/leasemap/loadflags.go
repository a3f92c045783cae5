package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// loadFlags are the flags that simulate and bench share.
type loadFlags struct {
	rate, batch         int
	schedulers          int
	outage              fleet.Outage
	incident            fleet.Incident
	duration            time.Duration
	scale               float64
	seed                uint64
	part                fleet.Part
	start               string
	progress, transport string
	shape               string
	witnesses           float64
	flags               interface{ Changed(name string) bool }
}

func (f *loadFlags) register(cmd *cobra.Command, rate int, duration time.Duration) {
	flags := cmd.Flags()
	f.part, f.flags = fleet.Whole, flags
	flags.IntVar(&f.rate, "rate", rate, "flows a second, from the whole fleet")
	flags.DurationVar(&f.duration, "duration", duration, "how long the probes send")
	flags.IntVar(&f.batch, "batch", fleet.DefaultBatch, "flows in a batch, in place of a drawn fleet's own; there are rate/batch probes")
	flags.Uint64Var(&f.seed, "seed", 1, "the same seed gives the same fleet")
	flags.Float64Var(&f.scale, "scale", 1, "size of the fleet, as a multiple of Kestrel's")
	flags.Float64Var(&f.witnesses, "witnesses", 0, "the share of flows, from 0 to 1, that a second probe also reports as a witness")
	flags.IntVar(&f.schedulers, "schedulers", 1, "split each network's addresses among so many lease sources")
	flags.DurationVar(&f.outage.Length, "lease-outage", 0, "first keep the lease sources down for so long, before the duration")
	flags.IntVar(&f.outage.Silent, "silent", 0, "keep only `N` of the schedulers down")
	flags.BoolVar(&f.outage.Relist, "relist", false, "have each send all its leases again as it returns")
	flags.IntVar(&f.outage.Speed, "outage-speed", 1, "play the outage `N` times faster than the clock, which leaves fewer, larger blocks to correct")
	registerIncident(flags, &f.incident)
	flags.Var(&f.part, "part", "play only share i of n, counted from 0")
	flags.StringVar(&f.start, "start", "", "the `TIME` of the first flows, in RFC 3339 or as Unix seconds (default: at once)")
	flags.StringVar(&f.progress, "progress", "inferred", "inferred: leases come up to 90 s late; stated: they are prompt, and sources state their progress")
	flags.StringVar(&f.shape, "shape", "kestrel", strings.Join(fleet.Shapes, ", ")+" or json; see \"leasemap bench --help\"")
	flags.StringVar(&f.transport, "transport", string(client.Stream), "how probes send: stream, http or json")
}

// plan returns the plan that the flags ask for. Its Start is zero unless --start is set.
func (f *loadFlags) plan() (*fleet.Plan, error) {
	if f.shape == "json" {
		f.shape, f.transport = "kestrel", string(client.JSON)
	}
	if f.incident.Kind != "" && !f.flags.Changed("shape") {
		f.shape = "fleet"
	}
	plan, err := fleet.Shaped(f.shape, f.seed)
	if err != nil {
		return nil, err
	}
	if !(f.scale > 0) {
		return nil, errors.New("--scale must be above 0")
	}
	if f.scale != 1 {
		plan.Shape = plan.Shape.Scaled(f.scale)
	}
	plan.Rate, plan.Duration, plan.Witnesses = f.rate, f.duration.Truncate(time.Second), f.witnesses
	if f.schedulers != 1 || plan.Shape.Regional && f.flags.Changed("schedulers") {
		if plan.Shape.Schedulers = f.schedulers; f.schedulers < 1 {
			return nil, errors.New("--schedulers must be at least 1")
		}
	}
	if f.outage.Length == 0 && f.outage != (fleet.Outage{Speed: 1}) {
		return nil, errors.New("--silent, --relist and --outage-speed need --lease-outage")
	}
	if f.flags.Changed("batch") {
		plan.Batch = f.batch
	}
	switch f.progress {
	case "inferred":
	case "stated":
		plan.Stated, plan.MinLate, plan.MaxLate, plan.DeliverEvery = true, 0, time.Second, 0
	default:
		return nil, fmt.Errorf("--progress %q is not inferred or stated", f.progress)
	}
	if err := f.stageIncident(plan); err != nil {
		return nil, err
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
