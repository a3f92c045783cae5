package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
)

// A versionWatch has the cluster version of the last routing that any request brought.
type versionWatch struct {
	heard atomic.Int64
	first sync.Once
	// askedAt is when it last asked by itself, in Unix nanoseconds.
	askedAt atomic.Int64
}

func (w *versionWatch) note(version int) {
	if version != 0 {
		w.heard.Store(int64(version))
	}
}

// IsFinalized reports whether the cluster is known to have the version of this release, and so to take all that it can send.
// Only the first call may wait for a node, for a few seconds at most.
func (c *Client) IsFinalized(ctx context.Context) bool {
	w := &c.version
	finalized := func() bool { return w.heard.Load() >= int64(compat.Newest) }
	if finalized() {
		return true
	}
	ask := func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_, _ = c.Routing(ctx) // After an error it asks again.
	}
	w.first.Do(func() {
		ask(ctx)
		w.askedAt.Store(time.Now().UnixNano())
	})
	if at := w.askedAt.Load(); time.Since(time.Unix(0, at)) > routingLasts && w.askedAt.CompareAndSwap(at, time.Now().UnixNano()) {
		go ask(c.router.ctx)
	}
	return finalized()
}

// IsFinalized is that of its client.
func (p *Probe) IsFinalized(ctx context.Context) bool { return p.outbox.client.IsFinalized(ctx) }
