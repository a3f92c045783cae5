package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/leasemap/leasemap/internal/tools/local"
)

func newUpCommand() *cobra.Command {
	var (
		options local.Options
		timeout time.Duration
		regions string
	)
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start a cluster on this machine, in the background",
		Long: `Starts each node as its own background process, and returns when the cluster
takes writes.

Node i serves HTTP on 127.0.0.1 at port+i, and talks to its peers at port+100+i.
DIR/node-i holds its state (data), its process id (pid) and its output (log).

Run again, it starts the nodes that are down, and a larger --nodes adds nodes. The
port, the number of nodes and the flags are remembered in DIR. The settings' flags
only seed a new cluster; "leasemap settings set" changes one later.

With --regions it starts a cluster in DIR/NAME for each, and joins them. Region i has
the ports from port+200i.`,
		Example: "  leasemap up --dir ./cluster\n  leasemap up --dir ./cluster --nodes 5\n  leasemap up --dir ./fleet --regions east=10.0.0.0/10,west=10.128.0.0/10",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().StringVar(&options.Dir, "dir", "", "directory for the nodes' files")
	cmd.Flags().IntVar(&options.Nodes, "nodes", 0, fmt.Sprintf("number of nodes (default %d)", local.MinNodes))
	cmd.Flags().IntVar(&options.Port, "port", 0, fmt.Sprintf("HTTP port of node 0 (default %d)", local.DefaultPort))
	cmd.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for a healthy cluster")
	cmd.Flags().StringVar(&regions, "regions", "", "start several regions, as `NAME=RANGE,...`")
	_ = cmd.MarkFlagRequired("dir")
	settings := addNodeSettings(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options.Settings = settings()
		ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
		defer cancel()
		fleet, err := readRegions(options.Dir)
		if err == nil {
			fleet, err = planRegions(fleet, regions, options.Port)
		}
		if err != nil {
			return err
		}
		if len(fleet) > 0 {
			return upRegions(ctx, cmd.OutOrStdout(), options, fleet)
		}
		seed, err := seedRegion(options.Settings["region"], options.Settings["region-ranges"])
		if err != nil {
			return err
		}
		cluster, err := local.Open(options)
		if err != nil {
			return err
		}
		if err := cluster.Up(ctx); err != nil {
			return err
		}
		serving := cluster.Serving()
		fmt.Fprintf(cmd.OutOrStdout(), "%d nodes are up: %s\nThe map is at http://%s/\n",
			len(serving), strings.Join(serving, ","), serving[0])
		if err := checkRegion(ctx, serving, seed); err != nil {
			return err
		}
		return tellOverruledFlags(ctx, cmd.ErrOrStderr(), serving)
	}
	return cmd
}

// addNodeSettings gives cmd the flags of serve that are the same on every node of a
// local cluster. The result returns those that the user has set.
func addNodeSettings(cmd *cobra.Command) func() map[string]string {
	perNode := map[string]bool{
		"data": true, "name": true, "listen": true, "peer-listen": true, "advertise": true,
		"zone": true, "peers": true, "create": true, "credentials": true, "insecure": true,
	}
	var shared []*pflag.Flag
	newServeCommand().Flags().VisitAll(func(flag *pflag.Flag) {
		if !perNode[flag.Name] && cmd.Flags().Lookup(flag.Name) == nil {
			cmd.Flags().AddFlag(flag)
			shared = append(shared, flag)
		}
	})
	return func() map[string]string {
		settings := map[string]string{}
		for _, flag := range shared {
			if flag.Changed {
				settings[flag.Name] = flag.Value.String()
			}
		}
		return settings
	}
}
