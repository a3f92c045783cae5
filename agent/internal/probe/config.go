// Package probe reports a Linux machine's connections, from the kernel's connection
// tracking. It changes no kernel setting and no entry.
package probe

import (
	"context"
	"log/slog"
	"time"

	"github.com/leasemap/leasemap/api"
)

// Defaults for a Config.
const (
	DefaultSweep = 5 * time.Second
	// DefaultBuffer holds about 50,000 events: the kernel doubles it, and charges
	// about 1.3 KB for each.
	DefaultBuffer = 32 << 20
)

// Config describes a probe.
type Config struct {
	// Namespace is the path of a network namespace to watch instead of this one.
	Namespace string
	// Sweep is the time between looks at which long connections carry packets.
	Sweep time.Duration
	// Buffer is how many bytes of events the kernel may queue before it drops them.
	Buffer int
	Log    *slog.Logger
}

// A Sink takes what a probe sees, as a client.Probe does. It is used concurrently.
type Sink interface {
	Add(ctx context.Context, flows ...api.Flow) error
	Advance(time.Time)
	Lost(flows uint64)
}
