package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newSourcesCommand() *cobra.Command {
	cmd := listSourcesCommand("sources", "List, declare and retire the senders of flows and leases")
	cmd.AddCommand(
		listSourcesCommand("list", "List the sources, furthest behind first"),
		changeSourceCommand(api.Declare, "Declared %s source %s. The watermarks now wait for it.", &cobra.Command{
			Short:   "Make the watermarks wait for a source that has yet to report",
			Example: "  leasemap sources declare scheduler-b --kind leases",
		}),
		changeSourceCommand(api.Retire, "Retired %s source %s. The watermarks no longer wait for it.", &cobra.Command{
			Short: "Stop the watermarks from waiting for a source",
			Long: `Stop the watermarks from waiting for a source that is gone for good. Windows then
become final without whatever it has not sent. Retiring a lease source also ends its
claims and its until_released leases, and all its leases if it has been silent for the
pass-over time. Their addresses have no owner from then on.`,
			Example: "  leasemap sources retire probe-17 --kind flows",
		}),
	)
	return cmd
}

func listSourcesCommand(use, short string) *cobra.Command {
	var f askFlags
	var kind, state string
	cmd := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				a, err := c.Sources(ctx, api.SourceKind(kind), api.SourceState(state), f.rows())
				return reply{answer: a, print: func(p *report.Page) { p.Sources(&a) }}, err
			})
		},
	}
	f.register(cmd)
	f.registerLimit(cmd)
	cmd.Flags().StringVar(&kind, "kind", "", "only sources of flows, or of leases")
	cmd.Flags().StringVar(&state, "state", "", "only sources that are declared, active, silent, ended or retired")
	return cmd
}

func changeSourceCommand(action api.SourceAction, outcome string, cmd *cobra.Command) *cobra.Command {
	var f clusterFlags
	var kind string
	f.register(cmd)
	cmd.Flags().StringVar(&kind, "kind", "", "what the source sends: flows or leases")
	_ = cmd.MarkFlagRequired("kind")
	cmd.Use = string(action) + " NAME --kind flows|leases"
	cmd.Args = cobra.ExactArgs(1)
	cmd.ValidArgsFunction = completeFrom(&f, listSources, 1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return withCluster(&f, func(c *client.Client) error {
			if err := c.ChangeSource(cmd.Context(), api.SourceChange{Name: args[0], Kind: api.SourceKind(kind), Action: action}); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), report.Safe(fmt.Sprintf(outcome, kind, args[0])))
			return nil
		})
	}
	return cmd
}

func listSources(ctx context.Context, c *client.Client, _ string) ([]string, error) {
	answer, err := c.Sources(ctx, "", "", client.All)
	var names []string
	for _, s := range answer.Sources {
		names = append(names, s.Name)
	}
	return names, err
}
