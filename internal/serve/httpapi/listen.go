package httpapi

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// maxConnections fits a whole fleet of 20,000 probes on one node, with their
// readers. Each costs up to 40 kB before any other bound applies. Streams leave
// the count when they are upgraded.
const maxConnections = 1 << 15

// NewServer returns a server with the limits that the API counts on. Bodies and
// answers have their own deadlines, which depend on their size.
func NewServer(h http.Handler, log *slog.Logger) *http.Server {
	// HTTP/2 is off: a stream is an upgraded connection, and a slow body is cut off
	// through its connection's deadline.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler:           h,
		Protocols:         &protocols,
		ReadHeaderTimeout: 5 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ConnState:         limitConnections(maxConnections),
		ErrorLog:          slog.NewLogLogger(&sampled{Handler: log.Handler()}, slog.LevelWarn),
	}
}

// sampled logs one failed handshake a second, since a fleet can fail thousands.
type sampled struct {
	slog.Handler
	second atomic.Int64
}

func (s *sampled) Handle(ctx context.Context, r slog.Record) error {
	if now := r.Time.Unix(); strings.Contains(r.Message, "TLS handshake error") && s.second.Swap(now) == now {
		return nil
	}
	return s.Handler.Handle(ctx, r)
}

// limitConnections closes each new connection while the most are open, so that
// its client turns to another node at once.
func limitConnections(most int64) func(net.Conn, http.ConnState) {
	var open atomic.Int64
	return func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			if open.Add(1) > most {
				_ = conn.Close()
			}
		case http.StateHijacked, http.StateClosed:
			open.Add(-1)
		}
	}
}
