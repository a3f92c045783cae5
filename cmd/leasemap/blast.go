package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newBlastCommand() *cobra.Command {
	var f viewFlags
	var depth int
	cmd := &cobra.Command{
		Use:     "blast SERVICE",
		Aliases: []string{"blast-radius"},
		Short:   "Show what else breaks if a service fails",
		Long: `Show the services that call one, directly or through others, each with a path.
Those reached only through an unconfirmed, possible or quiet call are listed apart.` + incompleteHelp,
		Example: "  leasemap blast checkout --depth 2",
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				q := f.query("", "", f.rows())
				q.Depth = depth
				a, err := c.Blast(ctx, args[0], q)
				return covered(a, a.Coverage, !a.HasCallers(), func(p *report.Page) { p.Blast(&a) }), err
			})
		},
	}
	f.register(cmd)
	takeServices(cmd, &f.clusterFlags, 1)
	registerDepth(cmd, &depth)
	return cmd
}

func registerDepth(cmd *cobra.Command, depth *int) {
	cmd.Flags().IntVar(depth, "depth", 3, "the most calls between the service and a caller in its blast radius, up to 8")
}
