package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newChangesCommand() *cobra.Command {
	var f viewFlags
	var ends endFlags
	var baseFrom, baseTo moment
	var factor float64
	cmd := &cobra.Command{
		Use:   "changes [SERVICE]",
		Short: "Show the edges that are new, gone or sharply changed",
		Long: `Compare the edges in a range with those in an earlier one, by default the one just
before it. SERVICE is short for --callee; with neither end named, the whole fleet is compared.
Changes that may be chance, or that late leases could still undo, are listed apart.
So are failing calls.` + patternHelp + incompleteHelp,
		Example: `  leasemap changes checkout
  leasemap changes --caller checkout --base-from 25h --base-to 24h`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeFrom(&f.clusterFlags, listServices, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 {
				if ends.callee != "" {
					return errors.New("SERVICE and --callee mean the same; give one of them")
				}
				ends.callee = args[0]
			}
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				q := f.query(ends.caller, ends.callee, f.rows())
				q.BaseFrom, q.BaseTo, q.Factor, q.Latest = baseFrom.Time, baseTo.Time, factor, !f.json
				a, err := c.Changes(ctx, q)
				return covered(a, a.Coverage, report.CountChanges(&a) == 0, func(p *report.Page) { p.Changes(ends.caller, ends.callee, &a) }), err
			})
		},
	}
	f.register(cmd)
	f.labels.registerEnds(cmd)
	ends.register(cmd, &f.clusterFlags)
	cmd.Flags().Var(&baseFrom, "base-from", "the start of the earlier range")
	cmd.Flags().Var(&baseTo, "base-to", "the end of the earlier range")
	cmd.Flags().Float64Var(&factor, "factor", 2, "how many times a rate must rise or fall to be listed")
	return cmd
}
