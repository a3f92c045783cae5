package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newUpgradeCommand() *cobra.Command {
	cmd := statusView((*report.Page).Upgrade, &cobra.Command{
		Use:   "upgrade",
		Short: "Show the cluster's version and each node's build, and finalize an upgrade",
		Long: `Show the cluster's version, and each node's build.

To upgrade, restart one node at a time with the new release, and wait for "leasemap status"
to be healthy on that node. The cluster keeps to its old formats, so nodes can go back the
same way, until you run "leasemap upgrade finalize".`,
	})
	var yes bool
	finalize := nodeCommand(0, func(op operation, _ []string) error { return op.finalize(yes) }, &cobra.Command{
		Use:   "finalize --yes",
		Short: "Switch on the new release's formats, for good",
		Long: `Raise the cluster's version to the newest that its nodes run. The cluster must be healthy,
with every node upgraded. Afterwards the release before can't run on it, or restore its backups.`,
	})
	finalize.Flags().BoolVar(&yes, "yes", false, "go on, although the cluster can't go back")
	cmd.AddCommand(finalize)
	return cmd
}

func (op operation) finalize(yes bool) error {
	status, err := op.currentStatus(op.cmd.Context())
	if err != nil {
		return err
	}
	// The newest of any node, so that a half-done upgrade is refused and does not pass for none.
	to := status.ClusterVersion
	for _, n := range status.Nodes {
		to = max(to, n.NewestVersion)
	}
	switch {
	case !status.Healthy:
		return fmt.Errorf("finalize only a healthy cluster: %s", report.Safe(strings.Join(status.Problems, "; ")))
	case status.ClusterVersion == 0:
		return errors.New("the nodes run 0.4.1 or earlier: stop them all and start them with the new release, which needs no finalizing")
	case to == status.ClusterVersion:
		op.say(fmt.Sprintf("The cluster has version %d, and no node runs a later one.", to))
		return nil
	case !yes:
		return fmt.Errorf("at version %d the cluster can't go back to the release before; take a backup, and give --yes to go on", to)
	}
	if err := op.Finalize(op.cmd.Context(), api.Upgrade{ClusterVersion: to}); err != nil {
		return err
	}
	op.say(fmt.Sprintf("The cluster now has version %d.", to))
	return nil
}
