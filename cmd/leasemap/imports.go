package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/importer"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newImportsCommand() *cobra.Command {
	var f askFlags
	cmd := &cobra.Command{
		Use:   "imports",
		Short: "List what has been imported, or give up an unfinished import",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				var a api.ImportsAnswer
				err := c.Get(ctx, api.ImportsPath, nil, &a)
				return reply{answer: a, print: func(p *report.Page) { p.Imports(append(a.Imports, a.Held...), f.rows()) }}, err
			})
		},
	}
	f.register(cmd)
	f.registerLimit(cmd)
	cmd.AddCommand(newAbandonCommand())
	return cmd
}

func newAbandonCommand() *cobra.Command {
	var f clusterFlags
	cmd := &cobra.Command{
		Use:   "abandon SOURCE",
		Short: "Give up an unfinished import, so that its windows become final without the rest",
		Long: `Give up the unfinished imports of a source. Their windows then become final without
whatever was not sent, and have the notice flows_lost for good.`,
		Example: "  leasemap imports abandon import-command-k3v7q2m5xa",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withCluster(&f, func(c *client.Client) error {
				outcome := "The watermarks no longer wait for %s."
				if held, err := importer.Abandon(cmd.Context(), c, args[0]); err != nil {
					return err
				} else if !held {
					outcome = "The cluster has no import of %s, so there is nothing to give up."
				}
				fmt.Fprintln(cmd.OutOrStdout(), report.Safe(fmt.Sprintf(outcome, args[0])))
				return nil
			})
		},
	}
	f.register(cmd)
	return cmd
}
