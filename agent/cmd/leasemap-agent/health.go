package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"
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
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--health: %w", err)
	}
	routes := http.NewServeMux()
	routes.Handle("GET /livez", p)
	server := &http.Server{Handler: routes, ReadTimeout: statusTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	return nil
}
