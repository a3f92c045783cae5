package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newInitCommand() *cobra.Command {
	var f clusterFlags
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster, once",
		Long: `Founds a cluster from nodes that "leasemap serve" has started with empty disks and
the same --peers, which lists all of them. It waits until they all run, and returns
when a node is ready. It needs the admin token.

If they already have a cluster, it changes nothing. But nodes that have lost their disks
look like new ones, so run it by hand or at install, and never at every start.`,
		Example: "  leasemap init --to a.example:7400 --ca creds/ca.pem --token @creds/admin.token",
		Args:    cobra.NoArgs,
	}
	f.register(cmd)
	cmd.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait for the nodes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
		defer cancel()
		return withCluster(&f, func(c *client.Client) error {
			id, founded, err := c.Init(ctx)
			if err != nil {
				return err
			}
			if !founded {
				fmt.Fprintf(cmd.OutOrStdout(), "The cluster %s already exists, so nothing was changed.\n", report.Safe(id))
				return nil
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The cluster %s is founded.\n", report.Safe(id))
			for {
				if err := c.Get(ctx, "/readyz", nil, nil); err == nil || !wait.For(ctx, 100*time.Millisecond) {
					return err
				}
			}
		})
	}
	return cmd
}
