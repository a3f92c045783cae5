package main

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
)

// statusTimeout is under that of the manifest's readiness probe.
const statusTimeout = 1500 * time.Millisecond

func newGuardCommand() *cobra.Command {
	var (
		cluster clientFlags
		listen  string
	)
	cmd := &cobra.Command{
		Use:   "guard",
		Short: "Be ready only while the cluster can spare a node",
		Long: `Answers GET /readyz with 200 while the cluster is healthy, and otherwise with 503.
In the nodes' disruption budget, its pod keeps Kubernetes from evicting a node while
another is down, cut off or catching up. It needs the read token.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := cluster.connect()
			if err != nil {
				return err
			}
			defer c.Close()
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
	cluster.register(cmd)
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7401", "the `HOST:PORT` to answer on")
	return cmd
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
	status, err := g.cluster.Status(ctx)
	if err == nil && !status.Healthy {
		err = errors.New(strings.Join(status.Problems, "; "))
	}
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
