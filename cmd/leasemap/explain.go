package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newExplainCommand() *cobra.Command {
	var f askFlags
	var during rangeFlags
	var samples int
	cmd := &cobra.Command{
		Use:   "explain CALLER CALLEE",
		Short: "Show the evidence for an edge",
		Long: `Show why an edge is on the map: sample flows, the leases that held both ends, and
the routes that led through middleboxes. For an edge of "(unattributed)", show the
addresses and why each had no owner.` + incompleteHelp,
		Example: "  leasemap explain cart checkout\n  leasemap explain '(unattributed)' checkout",
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				a, err := c.Explain(ctx, during.query(args[0], args[1], samples))
				return covered(a, a.Coverage, len(a.Edges)+len(a.Samples) == 0, func(p *report.Page) { p.Explain(args[0], args[1], &a) }), err
			})
		},
	}
	f.register(cmd)
	during.register(cmd, "5m")
	takeServices(cmd, &f.clusterFlags, 2)
	cmd.Flags().IntVar(&samples, "samples", 10, "how many flows and addresses to show, up to 100")
	return cmd
}
