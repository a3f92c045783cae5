package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newHopsCommand() *cobra.Command {
	var f viewFlags
	var ends endFlags
	cmd := &cobra.Command{
		Use:   "hops",
		Short: "Show flows as seen on the wire, middleboxes included",
		Long: `Show flows as seen on the wire. A call through a gateway is two hops here, where
"callers" shows one edge.` + patternHelp + incompleteHelp,
		Example: "  leasemap hops --callee checkout\n  leasemap hops --caller edge-gw --limit 0",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				a, err := c.Hops(ctx, f.query(ends.caller, ends.callee, f.rows()))
				return covered(a, a.Coverage, a.Total == 0, func(p *report.Page) { p.Hops(ends.caller, ends.callee, &a) }), err
			})
		},
	}
	f.register(cmd)
	f.labels.registerEnds(cmd)
	ends.register(cmd, &f.clusterFlags)
	return cmd
}
