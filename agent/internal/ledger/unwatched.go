package ledger

import (
	"cmp"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// WatchedWithin is how far a snapshot may be from what was last known. Over a longer time, a
// holder may have changed and changed back unseen.
const WatchedWithin = 10 * time.Second

// unwatched is the rule for owners, labels, routes and hosts' addresses: time that the source did not
// watch goes to nobody, unless the holder's own times prove it.
//
// A snapshot shows a fact of h that was last written at a time. The fact has held since then, and
// the last snapshot vouches for the time up to itself. unwatched returns the time between the two, in which
// the fact may have had any value, even if both snapshots show the same. It is empty if they leave no gap.
func (r *round) unwatched(h *Holder, written hop.Time) Span {
	return Span{r.lastSeen(h), min(written, r.now)}
}

// lastSeen returns the time up to which the last snapshot had every change to h. A new book has had no
// snapshot, and answers for no time before its start.
func (r *round) lastSeen(h *Holder) hop.Time {
	if h.Resolved {
		return max(r.Known, r.start, r.Resolved)
	}
	return max(r.Known, r.start)
}

// edited returns a time by which h's owner was last written. What is removed leaves no time behind, so a change
// that was not watched may be any that was undone, unless a write on record accounts for it and no label could have renamed h.
func (r *round) edited(h *Holder) hop.Time {
	if r.blind && (h.Unlabelled || h.Changed.From <= r.Known) {
		return max(h.Edited, h.Changed.Until)
	}
	return h.Edited
}

// ownerWritten returns a time by which the owner of t's address was last written. Nothing dates that if a front
// has changed in a time with no snapshot, or if h's machine is dead, and so has kept nobody off the address.
func (r *round) ownerWritten(t *tenancy, h *Holder, a Address) hop.Time {
	written, gap := max(r.edited(h), a.Written), r.relisted || r.now > r.Known.Add(WatchedWithin)
	switch {
	case h.Front != nil && gap && t.Version != 0 && t.Version != h.Front.Version,
		r.relisted && h.Unreachable && !h.Machine && h.Finished == 0:
		return r.now
	case h.Front != nil && gap:
		return max(written, h.Front.Backed)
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
