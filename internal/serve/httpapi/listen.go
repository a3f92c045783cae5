package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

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
