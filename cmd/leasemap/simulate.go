package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// fleetProbes is how many probes the Kestrel fleet has.
	fleetProbes = 20_000
	// partsWithin is how far apart in time parts may be started by hand.
	partsWithin = time.Minute
)

type simulateFlags struct {
	cluster targetFlags
	load    loadFlags
}

func newSimulateCommand() *cobra.Command {
	var f simulateFlags
	cmd := &cobra.Command{
		Use:   "simulate --to HOST:PORT,... --rate N --duration 60s",
		Short: "Play a simulated fleet into a cluster, in real time",
		Long: `Plays the Kestrel fleet: 9,000 services on 350,000 containers, whose addresses
pass to other services within seconds. One gateway is on 40% of the flows. Lease
events come up to 90 s late, out of order and repeated, and every 5 minutes a
redeploy moves 20,000 addresses in one minute. Ask about "checkout".

Each probe has its own connection and sends one batch a second. At the end every
source says that it has ended, so the last windows become final in about 35 s.

To silence one scheduler of 15 for the first 10 minutes, add
"--schedulers 15 --silent 1 --lease-outage 10m".

With --part, n processes share one fleet. Give each the same flags: --rate is the
whole fleet's. Part 0 also sends the lease events. Start the parts within a minute
of each other, or give them the same --start. The first redeploy begins 20 s into
the run; parts that have no --start use the clock's multiples of 5 minutes.` + fleetHelp,
		Example: "  leasemap simulate --rate 100000 --duration 5m\n" +
			"  leasemap simulate --to 10.0.0.1:7400 --rate 5000000 --duration 15m --part 0/2",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.cluster.register(cmd)
	f.cluster.registerRegions(cmd.Flags())
	f.load.register(cmd, 100_000, time.Minute)
	return cmd
}

func (f *simulateFlags) plan(cmd *cobra.Command) (*fleet.Plan, error) {
	plan, err := f.load.plan()
	if err != nil {
		return nil, err
	}
	if !cmd.Flags().Changed("batch") {
		probes := min(fleetProbes, fleet.SourcesPerProcess*f.load.part.Of)
		plan.Batch = max(plan.Batch, (plan.Rate+probes-1)/probes)
	}
	if o := f.load.outage; o.Length != 0 {
		plan.Outage, plan.Duration = o, o.Length+plan.Duration
		if o.Speed > 1 && plan.Start.IsZero() && f.load.part != fleet.Whole {
			return nil, errors.New("parts of a fast outage need the same --start")
		}
	}
	if plan.Start.IsZero() && f.load.part != fleet.Whole {
		plan.Start, plan.Preroll = time.Now().Add(time.Second), partsWithin
	} else {
		plan.Schedule(time.Second)
	}
	return plan, plan.Check()
}

func (f *simulateFlags) run(cmd *cobra.Command) error {
	plan, err := f.plan(cmd)
	if err != nil {
		return err
	}
	clusters, err := f.cluster.regions()
	if err = cmp.Or(f.cluster.checkShape(&plan.Shape), err); err != nil {
		return err
	}
	if clusters == nil {
		clusters = []clusterFlags{f.cluster.clusterFlags}
	}
	clients := make([]*client.Client, len(clusters))
	for i := range clusters {
		config := clusters[i].config()
		config.Transport = client.Transport(f.load.transport)
		if clients[i], err = client.New(config); err != nil {
			return err
		}
		defer clients[i].Close()
		// A refusal shows that a node is there: a token for flows may not read the status.
		if _, err := clients[i].Status(cmd.Context()); err != nil && api.CodeOf(err) == "" {
			return err
		}
	}

	fleet.LimitThreads(plan, f.load.part, client.Transport(f.load.transport))
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "Playing part %v of %d flows/s from %d probes, for %v.\n", f.load.part, plan.Rate, plan.Sources(), plan.Duration)
	report := func(t fleet.Tally) {
		fmt.Fprintf(out, "%6v  %d flows acknowledged, %d late; %d refusals; waits p50 %v, p99 %v\n",
			time.Since(plan.Start).Round(time.Second), t.Acknowledged, t.Late, t.Refusals,
			t.Waits.Quantile(0.5).Round(time.Millisecond), t.Waits.Quantile(0.99).Round(time.Millisecond))
	}
	tally, err := fleet.PlayRegions(cmd.Context(), plan, f.load.part, clients, report)
	report(tally)
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
