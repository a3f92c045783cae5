package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newNodesCommand() *cobra.Command {
	const about = "List the cluster's nodes, and the replicated groups that they hold."
	cmd := statusView((*report.Page).Nodes, &cobra.Command{
		Use:   "nodes",
		Short: "List, drain, remove and replace the cluster's nodes",
		Long:  about + ` To add a node, start it with "leasemap serve --peers".`,
	})
	cmd.AddCommand(
		statusView((*report.Page).Nodes, &cobra.Command{Use: "list", Short: "List the nodes and their groups", Long: about}),
		nodeCommand(1, drainNode, &cobra.Command{
			Use:   "drain NAME",
			Short: "Move a node's copies to the others",
			Long:  "Move a node's copies to the others, and wait until that is done. It stays a member.\nCtrl-C ends the wait, and the move goes on.",
		}),
		nodeCommand(1, resumeNode, &cobra.Command{Use: "resume NAME", Short: "Undo a drain"}),
		nodeCommand(1, removeNode, &cobra.Command{
			Use:   "remove NAME",
			Short: "Take a node out of the cluster for good",
			Long:  "Drain a node, then take it out of the cluster for good. Keep it running until this ends.\nA node that is down is taken out at once, and the others rebuild its copies.",
		}),
		nodeCommand(2, replaceNode, &cobra.Command{
			Use:   "replace OLD NEW",
			Short: "Swap a node for a new one",
			Long: `Wait until NEW has joined, then remove OLD. Start NEW with "leasemap serve --peers",
before or after this command. A node that only lost its disk needs no command: start it
again under its old name, and it catches up.`,
		}),
		newOverrideCommand(),
	)
	return cmd
}

// An operation changes the cluster's members, and says how it goes.
type operation struct {
	*client.Client
	cmd   *cobra.Command
	flags *clusterFlags
}

func nodeCommand(names int, run func(operation, []string) error, cmd *cobra.Command) *cobra.Command {
	var f clusterFlags
	f.register(cmd)
	cmd.Args = cobra.ExactArgs(names)
	cmd.ValidArgsFunction = completeFrom(&f, listNodes, names)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return withCluster(&f, func(c *client.Client) error { return run(operation{c, cmd, &f}, args) })
	}
	return cmd
}

func listNodes(ctx context.Context, c *client.Client, _ string) ([]string, error) {
	status, err := c.Status(ctx)
	var names []string
	for _, n := range status.Nodes {
		names = append(names, n.Name)
	}
	return names, err
}

func drainNode(op operation, names []string) error {
	return op.drain(names[0], false)
}

func resumeNode(op operation, names []string) error {
	return op.order(names[0], api.Resume, "takes copies again.")
}

func removeNode(op operation, names []string) error {
	if err := op.drain(names[0], true); err != nil {
		return err
	}
	// One node may see that it is down a few seconds before the cluster has agreed on that.
	const patience, interval = 10 * time.Second, 500 * time.Millisecond
	for deadline := time.Now().Add(patience); ; time.Sleep(interval) {
		err := op.order(names[0], api.Remove, `is out of the cluster. "leasemap status" is healthy once all copies are whole.`)
		if code := api.CodeOf(err); code == "" || code == api.CodeNotFound || time.Now().After(deadline) {
			return err
		}
	}
}

func replaceNode(op operation, names []string) error {
	if names[0] == names[1] {
		return errors.New("a node can't replace itself; start it again under its old name, and it catches up")
	}
	err := op.await(func(s *api.Status) string {
		if n, member := findNode(s, names[1]); !member || !n.Up {
			return "Waiting for " + names[1] + " to join."
		}
		return ""
	})
	if err != nil {
		return err
	}
	return removeNode(op, names[:1])
}

// order asks for an action, and on success says the node's name and the outcome.
func (op operation) order(name string, action api.NodeAction, outcome string) error {
	err := op.ChangeNode(op.cmd.Context(), api.NodeChange{Name: name, Action: action})
	if err == nil {
		op.say(name + " " + outcome)
	}
	return err
}

// drain has a node's copies moved, and waits until they are or, if orDown, until
// the node is down and so has nothing to hand over.
func (op operation) drain(name string, orDown bool) error {
	if err := op.order(name, api.Drain, "is draining."); err != nil {
		return err
	}
	return op.await(func(s *api.Status) string {
		switch n, member := findNode(s, name); {
		case !member:
			return "Waiting for a node that knows " + name + "."
		case n.Copies > 0 && !n.Up && !orDown && !canSpare(s, name):
			op.say(name + " keeps its copies, since no other node can take them. Until it is back, windows don't count on probes beyond it.")
		case n.Copies > 0 && (n.Up || !orDown):
			return fmt.Sprintf("Copies left on %s: %d", name, n.Copies)
		case !orDown:
			op.say(name + " holds no copies any more, and can be stopped.")
		}
		return ""
	})
}

func canSpare(s *api.Status, name string) bool {
	others := 0
	for _, n := range s.Nodes {
		if n.Name != name && n.State == string(roster.Active) {
			others++
		}
	}
	return others >= roster.Copies
}

// await polls the status until pending has nothing to say, and prints each new thing that it says.
func (op operation) await(pending func(*api.Status) string) error {
	const interval = 500 * time.Millisecond
	ctx := op.cmd.Context()
	for said := ""; ; {
		status, err := op.currentStatus(ctx)
		if isFirmRefusal(err) {
			return err
		}
		news := "Waiting for the cluster to answer."
		if err == nil {
			news = pending(&status)
		}
		if news == "" {
			return nil
		}
		if news != said && ctx.Err() == nil {
			op.say(news)
			said = news
		}
		if !wait.For(ctx, interval) {
			return errors.New(`stopped waiting; "leasemap nodes" shows how things stand`)
		}
	}
}

// currentStatus returns the status of a node that hears the roster's leader. One that is removed, cut
// off or waiting after a restart lists the members as they once were.
func (op operation) currentStatus(ctx context.Context) (api.Status, error) {
	status, err := op.Status(ctx)
	if err != nil || hearsRoster(&status) {
		return status, err
	}
	for _, addr := range op.flags.to {
		if status, err := op.statusOf(ctx, addr); err == nil && hearsRoster(&status) {
			return status, nil
		}
	}
	return api.Status{}, api.Errorf(api.CodeUnavailable, "no node hears the roster's leader")
}

func (op operation) statusOf(ctx context.Context, addr string) (api.Status, error) {
	const patience = 3 * time.Second
	one := *op.flags
	one.to = []string{addr}
	c, err := one.connect()
	if err != nil {
		return api.Status{}, err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return c.Status(ctx)
}

func hearsRoster(s *api.Status) bool {
	return slices.ContainsFunc(s.Groups, func(g api.GroupStatus) bool { return g.Name == "roster" && g.Leader != "" })
}

func (op operation) say(text string) { fmt.Fprintln(op.cmd.OutOrStdout(), report.Safe(text)) }

func findNode(s *api.Status, name string) (api.NodeStatus, bool) {
	i := slices.IndexFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == name })
	if i < 0 {
		return api.NodeStatus{}, false
	}
	return s.Nodes[i], true
}

func newOverrideCommand() *cobra.Command {
	var accepted bool
	cmd := nodeCommand(1, func(op operation, names []string) error {
		if !accepted {
			return errors.New("if this node's disk is old, an override loses acknowledged data; give --accept-data-loss to go on")
		}
		return op.order(names[0], api.Override, "no longer waits for its peers.")
	}, &cobra.Command{
		Use:   "override NAME --to HOST:PORT --accept-data-loss",
		Short: "Make a restarted node trust its own disk",
		Long: `A node that restarts while another holder of its data is unreachable can't prove that
its disk is current, so it waits. If that other node is gone for good, this ends the wait.
It also starts a node again that stopped as a member of two clusters.
NAME and --to are those of the node that waits.

If its disk is older than what it once acknowledged, that data may be lost.`,
	})
	cmd.Flags().BoolVar(&accepted, "accept-data-loss", false, "go on, although data is lost if the disk is old")
	return cmd
}
