package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/leasemap/leasemap/internal/tools/bench"
	"github.com/leasemap/leasemap/internal/tools/local"
)

const replayHelp = `Starts a cluster, and plays days of old leases and flows into it as fast as it takes
them. Pods are replaced one at a time, and each makes one flow. Every day all probes are
replaced, and half of them vanish without a word.

After each of --days it waits until all is final, measures the cluster, and checks all
the history within retention against the truth. It fails if an edge differs.

So that waits and spare log don't hide what grows, the cluster has a silence and a
mass-silence of 10 s and a disk-budget of 128 MiB, unless flags say otherwise.`

func newBenchReplayCommand() *cobra.Command {
	var (
		r        bench.Replay
		settings func() map[string]string
		asJSON   bool
	)
	cmd := &cobra.Command{
		Use:   "replay",
		Short: "Replay days of a fleet, and measure how fast that goes and what grows",
		Long:  replayHelp,
		Example: "  leasemap bench replay\n" +
			"  leasemap bench replay --pods 600 --life 10m --new-names --days 31,60,90 --rest 70s --restart",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			r.Log, r.Local.Settings = cmd.ErrOrStderr(), map[string]string{"silence": "10s", "mass-silence": "10s", "disk-budget": fmt.Sprint(128 << 20)}
			maps.Copy(r.Local.Settings, settings())
			stops, err := r.Run(cmd.Context())
			if asJSON {
				return errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(stops))
			}
			if len(stops) > 0 {
				fmt.Fprint(cmd.OutOrStdout(), stops)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&r.Pods.Count, "pods", 108_000, "pods at any one time")
	flags.DurationVar(&r.Pods.Life, "life", time.Hour, "how long each lives")
	flags.BoolVar(&r.Pods.NewNames, "new-names", false, "give each pod a service of its own, in place of one of 9,000")
	flags.IntVar(&r.Pods.Probes, "probes", 100, "probes at any one time")
	flags.Uint64Var(&r.Pods.Seed, "seed", 1, "seed of the pods' times, names and calls")
	flags.IntVar(&r.Requests, "requests", 1, "lease requests under way at once, of up to 36,000 events each")
	flags.IntSliceVar(&r.Stops, "days", []int{7}, "the days after which to measure and check")
	flags.DurationVar(&r.Rest, "rest", 10*time.Second, "how long the cluster may tidy up each time before it is measured")
	flags.BoolVar(&r.Restart, "restart", false, "also kill a node each time, and time its return")
	flags.StringVar(&r.ProfileDir, "profiles", "", "save node 0's CPU and heap profiles for each of --days in `DIR`")
	flags.BoolVar(&asJSON, "json", false, "print the report as JSON")
	registerRig(flags, &r.Local)
	settings = addNodeSettings(cmd)
	return cmd
}

// registerRig adds the flags that describe a benchmark's own cluster.
func registerRig(flags *pflag.FlagSet, rig *bench.Local) {
	flags.IntVar(&rig.Nodes, "nodes", local.MinNodes, "number of nodes")
	flags.IntVar(&rig.Port, "port", 0, "HTTP port of node 0 (default: any that is free)")
	flags.StringVar(&rig.Dir, "dir", "", "put the cluster's files inside `DIR` (default: the system's temporary directory)")
	flags.BoolVar(&rig.Keep, "keep", false, "keep the cluster's files and logs")
	flags.StringVar(&rig.Binary, "binary", "", "run the nodes from this `PROGRAM`, to compare two builds under one load")
	flags.IntVar(&rig.Pin, "pin", 0, "give each node `N` cores, and the generators the rest (needs taskset)")
}
