package main

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/agent/internal/cli"
)

// stuckAfter is how long a loop that beats each second may go without.
const stuckAfter = 30 * time.Second

// A pulse answers health checks. It never depends on the cluster: restarting a fleet's
// agents would cure no outage, and would lose calls.
type pulse struct {
	// awaited says that a loop beats. Otherwise it is enough that the process answers.
	awaited bool
	last    atomic.Pointer[time.Time]
}

func (p *pulse) beat() { p.last.Store(new(time.Now())) }

func (p *pulse) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if last := p.last.Load(); p.awaited && (last == nil || time.Since(*last) > stuckAfter) {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// serve answers GET /livez on an address until ctx ends.
func (p *pulse) serve(ctx context.Context, address string) error {
	routes := http.NewServeMux()
	routes.Handle("GET /livez", p)
	if err := cli.Serve(ctx, address, routes); err != nil {
		return fmt.Errorf("--health: %w", err)
	}
	return nil
}
