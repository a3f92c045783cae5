package ledger

import (
	"cmp"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// watchedWithin is how far a snapshot may be from what was last known. Over a longer time, a
// holder may have changed and changed back unseen.
const watchedWithin = 10 * time.Second

// unwatched is the rule for owners, labels, routes and hosts' addresses: time that the source did not
// watch goes to nobody, unless the holder is as it was.
//
// A snapshot shows a fact of h that was last written at a time. The fact has held since then, and
// the last snapshot vouches for the time up to itself. unwatched returns the time between the two, in which
// the fact may have had any value, even if both snapshots show the same. It is empty if they leave no gap.
func (r *round) unwatched(h *Holder, written hop.Time) Span {
	return Span{r.lastSeen(h), min(written, r.now)}
}

// lastSeen returns the time up to which the last snapshot had every change to h. A new state has had no
// snapshot, and answers for no time before its start.
func (r *round) lastSeen(h *Holder) hop.Time {
	if h.Resolved {
		return max(r.Known, r.start, r.Resolved)
	}
	return max(r.Known, r.start)
}

// followsGap reports whether holders may have been through several states since the last snapshot.
func (r *round) followsGap() bool { return r.restarted || r.now > r.Known.Add(watchedWithin) }

// ownerWritten returns a time by which the owner of t's address was last written. Nothing dates that if a virtual IP
// has changed in a time with no snapshot, or has its owner from holders that may have come and gone unseen, or if
// h's machine is dead, and so has kept nobody off the address.
func (r *round) ownerWritten(t *tenancy, h *Holder, a Address) hop.Time {
	written, gap := max(h.Edited, a.Written), r.relisted || r.followsGap()
	switch {
	case h.Front != nil && gap && t.Version != 0 && t.Version != h.Front.Version,
		h.Front != nil && h.Front.Missed && r.blind && t.Role != api.RoleFront,
		r.relisted && h.Unreachable && !h.Machine && h.Finished == 0:
		return r.now
	case h.Front != nil && gap:
		return max(written, h.Front.Backed, h.Front.Edited)
	}
	return written
}

// interrupted reports whether t can't be said to have gone on as it was since the last snapshot.
func (r *round) interrupted(t *tenancy, h *Holder, a Address) bool {
	if t.From == hop.Forever {
		return a.Written != hop.Forever
	}
	return r.unwatched(h, r.ownerWritten(t, h, a)).meets(Span{t.From, t.Until})
}

// noteUnwatched records the time since the last snapshot, if holders may have come, gone or been edited in it without a trace.
func (r *round) noteUnwatched(rewritten hop.Time) {
	if from := max(r.Known, r.start); (r.blind || rewritten > r.Known) && from < r.now {
		r.Unwatched = Span{cmp.Or(r.Unwatched.From, from), r.now}
	}
}
