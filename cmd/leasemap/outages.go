package main

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

// usualOutagesRange covers a shift on call.
const usualOutagesRange = 24 * time.Hour

func newOutagesCommand() *cobra.Command {
	var f askFlags
	var during rangeFlags
	var id, caller string
	cmd := &cobra.Command{
		Use:   "outages [SERVICE]",
		Short: "List outages, with their times and victims",
		Long: `List the outages that overlap a range: the times in which calls to a service went wrong
more than its usual rate and chance would give. The range only selects them, and never
changes their times, victims or counts. With a service or an id, it lists the victims too.` + patternHelp + incompleteHelp,
		Example: "  leasemap outages\n  leasemap outages checkout --since 7d\n  leasemap outages --caller web",
		RunE: func(cmd *cobra.Command, args []string) error {
			service := slices.Concat(args, []string{""})[0]
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				q := during.query(caller, service, f.rows())
				if q.Since == 0 && q.From.IsZero() {
					q.Since = usualOutagesRange
				}
				var a api.OutagesAnswer
				var err error
				if id != "" {
					a, err = c.Outage(ctx, id, q.Limit)
				} else {
					a, err = c.Outages(ctx, q)
				}
				return covered(a, a.Coverage, a.Total == 0, func(p *report.Page) { p.Outages(service, &a, service+id != "") }), err
			})
		},
	}
	f.register(cmd)
	f.registerLimit(cmd)
	during.register(cmd, "24h")
	during.regions.register(cmd)
	registerLabels(cmd, &during.labels.callee, "", "outages")
	serviceFlag(cmd, &f.clusterFlags, &caller, "caller", "only the outages that hurt this `SERVICE`")
	cmd.Flags().StringVar(&id, "id", "", "only this outage, or the one that has taken its place, whenever it was")
	takeServices(cmd, &f.clusterFlags, 1)
	checkService := cmd.Args
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return nil
		}
		return checkService(cmd, args)
	}
	return cmd
}
