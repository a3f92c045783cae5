package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

const statesHelp = `

  final        the count will never change
  provisional  the call is real, but late leases or flows may change its count
  unconfirmed  a new call, or the ghost of an address's previous tenant; marked "?".
               Those that are likely real come first, and likely ghosts share one line
  failing      it is the victim of an outage: its calls are refused or have no answer, or
               its logged requests get errors; marked "!". Those of outages that ended
               in the range are listed apart
  hit          it calls through a proxy or gateway that is failing; marked "!"`

func newCallersCommand() *cobra.Command {
	return sideCommand(report.Callers, &cobra.Command{
		Use:   "callers SERVICE",
		Short: "Show who calls a service, and how sure that is",
		Long: "Show who calls a service, busiest first, with proxies and gateways looked through." + statesHelp + `
  quiet        it called in the hour before the range, and not in it; marked "?"
  possible     its flows stopped at a middlebox that relays to the service, or no probe
               counted its calls, or their direction is unknown; marked "?"` + patternHelp + incompleteHelp,
		Example: `  leasemap callers checkout
  leasemap callers 'shop/*'
  leasemap callers checkout --watch --since 1m
  leasemap callers checkout --from 2h --to-time 1h --json`,
	})
}

func newCalleesCommand() *cobra.Command {
	return sideCommand(report.Callees, &cobra.Command{
		Use:     "callees SERVICE",
		Short:   "Show what a service calls",
		Long:    "Show what a service calls, busiest first, with proxies and gateways looked through." + statesHelp + patternHelp + incompleteHelp,
		Example: "  leasemap callees checkout --since 1h",
	})
}

const (
	trendPoints = 15  // The width of the TREND column.
	trendRows   = 200 // The most series that the API gives.
)

func sideCommand(side report.Side, cmd *cobra.Command) *cobra.Command {
	var f viewFlags
	f.register(cmd)
	if side == report.Callers {
		registerLabels(cmd, &f.labels.caller, "", "callers")
	} else {
		registerLabels(cmd, &f.labels.callee, "", "callees")
	}
	takeServices(cmd, &f.clusterFlags, 1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
			q := f.query("", args[0], f.splitRows())
			if side == report.Callees {
				q.Caller, q.Callee = q.Callee, q.Caller
			}
			q.Latest = !f.json
			edges, err := c.Edges(ctx, q)
			var series *api.SeriesAnswer
			if err == nil && !f.json && edges.Total > 0 {
				series = trends(ctx, c, q, edges.Coverage)
			}
			return covered(edges, edges.Coverage, side.FoundNone(&edges), func(p *report.Page) { p.Edges(args[0], side, &edges, series) }), err
		})
	}
	return cmd
}

// trends returns the rates over the range of an answer, or nil: a missing column
// is better than no answer, or than a gap that reads as a drop.
func trends(ctx context.Context, c *client.Client, q client.Query, of api.Coverage) *api.SeriesAnswer {
	if of.Partial {
		return nil
	}
	series, err := c.Series(ctx, client.Query{
		Caller: q.Caller, Callee: q.Callee, From: of.From, To: of.To, Points: trendPoints, Limit: trendRows,
		CallerRegion: q.CallerRegion, CalleeRegion: q.CalleeRegion, Region: q.Region, CallerLabels: q.CallerLabels, CalleeLabels: q.CalleeLabels,
	})
	if err != nil || series.Partial {
		return nil
	}
	return &series
}
