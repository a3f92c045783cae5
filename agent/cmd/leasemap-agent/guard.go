package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"k8s.io/client-go/rest"

	"github.com/leasemap/leasemap/agent/internal/cli"
	"github.com/leasemap/leasemap/agent/internal/rollout"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// statusTimeout is under that of the guards' readiness probe.
const statusTimeout = 1500 * time.Millisecond

func newGuardCommand() *cobra.Command {
	var (
		cluster      cli.ClusterFlags
		listen, roll string
	)
	cmd := &cobra.Command{
		Use:   "guard",
		Short: "Be ready only while the cluster can spare a node",
		Long: `Answers GET /readyz with 200 while the cluster is healthy, and otherwise with 503.
In the nodes' disruption budget, its pod keeps Kubernetes from evicting a node while
another is down, slow, cut off or catching up, or a link is broken. It needs the read token.

With --roll it also evicts the nodes that are older than their StatefulSet, one at a time.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := cluster.Connect(client.Config{})
			if err != nil {
				return err
			}
			defer c.Close()
			if roll != "" {
				if err := startRolling(cmd.Context(), roll); err != nil {
					return fmt.Errorf("--roll: %w", err)
				}
			}
			routes := http.NewServeMux()
			routes.Handle("GET /readyz", &guard{cluster: c})
			server := &http.Server{Addr: listen, Handler: routes, ReadHeaderTimeout: statusTimeout}
			context.AfterFunc(cmd.Context(), func() { _ = server.Close() })
			if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
	cluster.Register(cmd)
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7401", "the `HOST:PORT` to answer on")
	cmd.Flags().StringVar(&roll, "roll", "", "replace the outdated pods of the StatefulSet `NAMESPACE/NAME`")
	return cmd
}

// startRolling replaces a StatefulSet's outdated pods until ctx ends.
func startRolling(ctx context.Context, set string) error {
	namespace, name, err := parseObject(set)
	if err != nil {
		return err
	}
	account, err := rest.InClusterConfig()
	if err != nil {
		return fmt.Errorf("this works only in a pod that has a service account: %w", err)
	}
	account.Timeout = apiTimeout
	roller, err := rollout.New(account, namespace, name)
	if err != nil {
		return err
	}
	go roller.Run(ctx, slog.Default())
	return nil
}

// A guard asks the cluster anew for each request. It only logs the reason, as its callers
// have no token.
type guard struct {
	cluster *client.Client
	holding atomic.Bool
}

func (g *guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), statusTimeout)
	defer cancel()
	err := g.problem(ctx)
	held := g.holding.Swap(err != nil)
	if err == nil {
		if held {
			slog.Info("the cluster can spare a node")
		}
		return
	}
	if !held {
		slog.Warn("the cluster can't spare a node", "reason", err)
	}
	w.WriteHeader(http.StatusServiceUnavailable)
}

// problem returns why the cluster can't spare a node, or nil.
func (g *guard) problem(ctx context.Context) error {
	status, err := g.cluster.Status(ctx)
	if err != nil {
		return err
	}
	return whyNoSpare(&status)
}

func whyNoSpare(status *api.Status) error {
	if !status.Healthy {
		return errors.New(strings.Join(status.Problems, "; "))
	}
	// One node misses another about 2 s before the cluster agrees that it is down.
	for _, n := range status.Nodes {
		if !n.Up && n.Copies > 0 {
			return fmt.Errorf("node %s does not reach node %s", status.Node, n.Name)
		}
		if n.Up && n.Slow != "" { // Status names no link of such a node, since that may only seem broken.
			return fmt.Errorf("node %s is slow", n.Name)
		}
	}
	// The node to be evicted may be the one that carries the link's traffic.
	for _, trouble := range status.Troubles {
		if strings.HasPrefix(trouble, api.BrokenLink) {
			return errors.New(trouble)
		}
	}
	return nil
}
