package region

import (
	"context"
	"log/slog"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/leases/control"
)

const (
	// stuckAfter is how long rounds fail before the copy counts as stuck, and how often its reason may change after that.
	stuckAfter = 5 * time.Second
	// maxReasonBytes bounds a reason, which may quote the peer.
	maxReasonBytes = 1000
)

// A stall follows the rounds that have failed since a page was last stored. Only the leader of control copies,
// so it puts their reason in the log, for every node to give.
type stall struct {
	// since is the first failure, or the last time that one was told. It is zero if none has come.
	since time.Time
	told  string
}

// step is round, and tells why rounds fail. One that has only taken the copy over is no sign that pages are taken.
func (f *follower) step(ctx context.Context, log *slog.Logger, clock func() time.Time) (more bool) {
	before := f.pages
	more, err := f.round(ctx)
	switch s, now := &f.stall, clock(); {
	case ctx.Err() != nil:
	case f.pages > before:
		if s.told != "" {
			log.Info("copying a region's leases again", "region", f.region)
		}
		*s = stall{}
		f.logReason(ctx, "")
	case err == nil:
	case s.since.IsZero():
		s.since = now
	case now.Sub(s.since) >= stuckAfter:
		reason := err.Error()
		if reason = reason[:min(len(reason), maxReasonBytes)]; reason != s.told {
			log.Warn("can't copy a region's leases", "region", f.region, "error", reason)
		}
		*s = stall{since: now, told: reason}
		f.logReason(ctx, reason)
	}
	return more
}

func (f *follower) logReason(ctx context.Context, reason string) {
	view := f.node.View()
	if view == nil || view.Rules < compat.Second {
		return
	}
	if peer := view.Regions.Peer(f.region); peer != nil && peer.Stuck != reason {
		// If this is lost, a later round sees that and sends it again.
		_ = changeRegion(ctx, f.node, control.RegionChange{Action: control.ExplainCopy, Peer: control.Peer{Name: f.region, Stuck: reason}})
	}
}
