package logs

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/tools/accesslog"
	"github.com/leasemap/leasemap/wire"
)

// A container runtime may write nginx's word of a reply that broke off just after its request's line. So a log's newest
// requests are held back until the next look. They are past their cursor, and so are kept in the checkpoint.

// maxHeld bounds the held requests of all logs, which each step has.
const maxHeld = 16 * accesslog.LateBy

// hold takes a log's newest requests out of the batch, if a later line may amend them. Those from fresh on have just been read.
func (f *follower) hold(l *log, fresh int) {
	if !f.watched.IsZero() && l.MayAmend() && f.held < maxHeld {
		from := max(fresh, len(f.requests)-accesslog.LateBy)
		l.held, l.heldAt, f.requests = slices.Clone(f.requests[from:]), time.Now(), f.requests[:from]
		f.held += len(l.held)
	}
}

// release puts a log's held requests into the batch.
func (f *follower) release(l *log) {
	f.requests, f.held, l.held = append(f.requests, l.held...), f.held-len(l.held), nil
}

// releaseQuiet releases the requests that were held by an earlier look, or all. It returns the others.
func (f *follower) releaseQuiet(all bool) (held []wire.Request) {
	for _, l := range f.logs {
		if all || time.Since(l.heldAt) >= f.Interval/2 {
			f.release(l)
		}
		held = append(held, l.held...)
	}
	return held
}
