// Package probe reports the calls that a Linux machine and its guests make.
//
// An nftables table of the probe's own copies a few packet headers to it (rules): those
// of TCP's handshakes (handshakes), and one from each end of a connection in each sweep
// (repeats, datagrams). The table alters no packet and decides no packet's fate. Of the
// probes that see a call only one counts it (reporter), and the rest send witnesses. Each checks
// that it was right about the others (audit). For a call to another machine's published port,
// that machine says where it led (publisher), and the caller's waits to hear (follower).
package probe

import (
	"context"
	"log/slog"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// Defaults for a Config.
const (
	DefaultSweep = 5 * time.Second
	// DefaultBuffer holds about 200,000 packets' headers: the kernel doubles it, and
	// charges about 300 bytes for each while they come thick.
	DefaultBuffer = 32 << 20
)

// Config describes a probe.
type Config struct {
	// Source is the probe's name in the cluster, and Scope places its addresses.
	Source string
	Scope  api.Scope
	// Fleet says which other machines have probes.
	Fleet Fleet
	// ForwardsFile, unless empty, keeps where this machine's ports led from one run to the next.
	ForwardsFile string
	// Namespace is the path of a network namespace to watch instead of this one.
	Namespace string
	// Sweep is the least time between two reports of a connection that carries packets.
	Sweep time.Duration
	// Buffer is how many bytes of headers the kernel may queue before it drops them.
	Buffer int
	// OwnDials, unless nil, has this process's attempts to reach the cluster.
	OwnDials *OwnDials
	// Beat, unless nil, is called each second or so for as long as the probe is at work,
	// whether or not the cluster takes its flows.
	Beat func()
	Log  *slog.Logger
}

// A Sink takes what a probe sees, as a client.Probe does.
type Sink interface {
	Add(ctx context.Context, flows ...api.Flow) error
	AddRequests(ctx context.Context, stalls ...api.Request) error
	Advance(time.Time)
	Lost(flows uint64)
	SetBlind(reason string) error
}

// A Cluster knows which addresses have a probe and where their ports led, as a client.Probe does.
type Cluster interface {
	Probed(context.Context, *wire.ProbedQuery) (api.ProbedAnswer, error)
	Forwards(context.Context, *api.ForwardsQuery) (api.ForwardsAnswer, error)
	IsFinalized(context.Context) bool
}
