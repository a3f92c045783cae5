package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newFailingCommand() *cobra.Command {
	var f askFlags
	var during rangeFlags
	cmd := &cobra.Command{
		Use:   "failing",
		Short: "Show what is failing in the whole fleet, roots first",
		Long: `Show the services that have an outage as the range ends, and then the outages that ended
in it. No other outage explains a root's, so look there first. Services whose calls to
each other fail are all roots, unless one of them also fails to reach another.` + incompleteHelp,
		Example: "  leasemap failing\n  leasemap failing --watch\n  leasemap failing --to-time 2h",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				a, err := c.Failing(ctx, during.query("", "", f.rows()))
				return covered(a, a.Coverage, a.Total+a.TotalEnded == 0, func(p *report.Page) { p.Failing(&a) }), err
			})
		},
	}
	f.register(cmd)
	f.registerLimit(cmd)
	during.register(cmd, "5m")
	during.regions.register(cmd)
	registerLabels(cmd, &during.labels.listed, "", "services")
	return cmd
}

func newPathCommand() *cobra.Command {
	var f askFlags
	var during rangeFlags
	var through []string
	cmd := &cobra.Command{
		Use:     "path CALLER CALLEE",
		Short:   "Show how one service depends on another",
		Long:    "Show a shortest chain of calls from one service to another, among those with the least doubt." + throughHelp + patternHelp + incompleteHelp,
		Example: "  leasemap path web orders-db",
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				q := during.query(args[0], args[1], 0)
				q.Through = through
				a, err := c.Path(ctx, q)
				return covered(a, a.Coverage, len(a.Path) == 0, func(p *report.Page) { p.Path(args[0], args[1], &a) }), err
			})
		},
	}
	f.register(cmd)
	during.register(cmd, "5m")
	registerThrough(cmd, &through)
	takeServices(cmd, &f.clusterFlags, 2)
	return cmd
}
