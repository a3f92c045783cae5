package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newExplainCommand() *cobra.Command {
	var f askFlags
	var during rangeFlags
	var samples int
	var by string
	cmd := &cobra.Command{
		Use:   "explain CALLER CALLEE",
		Short: "Show the evidence for an edge",
		Long: `Show why an edge is on the map: sample flows, the leases that held both ends, and
the routes that led through middleboxes. For an edge of "(unattributed)", show the
addresses and why each had no owner. For an unconfirmed edge, say whether it is likely
a new call or a ghost, and when settling will decide.

--by breaks the edge's newest raw flows down, and says how many of its flows those are.` + incompleteHelp,
		Example: "  leasemap explain cart checkout\n  leasemap explain cart checkout --by workload\n  leasemap explain '(unattributed)' checkout",
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				q := during.query(args[0], args[1], samples)
				if q.By = api.By(by); by != "" {
					q.Shares = f.rows()
				}
				a, err := c.Explain(ctx, q)
				return covered(a, a.Coverage, len(a.Edges)+len(a.Relays) == 0 && (len(a.Samples) == 0 || !a.Samples[0].Counts()), func(p *report.Page) { p.Explain(args[0], args[1], &a) }), err
			})
		},
	}
	f.register(cmd)
	f.registerLimit(cmd)
	during.register(cmd, "5m")
	during.regions.register(cmd)
	takeServices(cmd, &f.clusterFlags, 2)
	cmd.Flags().StringVar(&by, "by", "", "break the edge down by `workload`, node, zone, version, port or address")
	cmd.Flags().IntVar(&samples, "samples", 10, "how many flows and addresses to show, up to 100")
	return cmd
}
