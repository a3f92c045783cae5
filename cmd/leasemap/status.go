package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newStatusCommand() *cobra.Command {
	return statusView((*report.Page).Status, &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health, and what holds finality back",
		Long: `Show whether every part of the cluster has all its copies and takes writes, how far
the watermarks have come, the correction backlog, and the sources that finality waits for.`,
		Example: "  leasemap status --watch",
	})
}

// statusView makes cmd print the cluster's status in the given way.
func statusView(page func(*report.Page, *api.Status), cmd *cobra.Command) *cobra.Command {
	var f askFlags
	f.register(cmd)
	cmd.Long += "\n\nThe exit code is 4 if the cluster is not healthy."
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
			s, err := c.Status(ctx)
			return reply{s, func(p *report.Page) { page(p, &s) }, doubtIf(!s.Healthy, errUnhealthy)}, err
		})
	}
	return cmd
}
