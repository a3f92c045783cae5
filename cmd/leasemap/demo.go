package main

import (
	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/internal/tools/demo"
	"github.com/leasemap/leasemap/internal/tools/local"
)

func newDemoCommand() *cobra.Command {
	var (
		port    int
		regions bool
	)
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "See the map at work, on a throwaway cluster with a simulated fleet",
		Long: `Starts three nodes and a small simulated fleet, replays a few minutes of history,
and prints the map's address. Once a minute a redeploy reuses addresses, and false
callers of checkout appear as unconfirmed until the late leases remove them. One real
new caller appears among them, and later calls to checkout fail.

With --regions it starts two regions instead. Checkout has callers in both, and the
link between them is cut and heals every two minutes.

Ctrl-C stops the nodes and deletes their data.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if regions {
				return demo.RunRegions(cmd.Context(), port, cmd.OutOrStdout())
			}
			return demo.Run(cmd.Context(), port, cmd.OutOrStdout())
		},
	}
	cmd.Flags().BoolVar(&regions, "regions", false, "show two regions, a cut between them and its healing")
	cmd.Flags().IntVar(&port, "port", local.DefaultPort, "HTTP port of node 0; if it is taken, a free one is used")
	return cmd
}
