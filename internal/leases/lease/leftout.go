package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// SecondHand returns what counts in a listing of a batch that is sent on another's behalf, and has yet to be
// applied. A file may be older than the end of a lease, so it answers for nothing that a stale source has sent.
// It keeps only what it adds under that source's name, which the listing would otherwise end unheard.
func (t *Table) SecondHand(b Batch, stale bool) *Batch {
	var walk pass
	b.Events = slices.DeleteFunc(slices.Clone(b.Events), func(e Event) bool {
		switch e.Kind {
		case acquire:
			r := t.record(&b, &e)
			return !stale || sentBy(walk.appendCopies(nil, &t.store, &r), func(s sourceID) bool { return s == r.source })
		case route:
			_, repeat := t.routes.verdicts[t.routeCopy(&b, &e)]
			return stale && repeat
		case release, unready, ready:
		}
		return false
	})
	return &b
}

// EndLeftOut follows the end of the wait for a source. At its addresses it ends the leases that other
// sources had left out, as far as they held only because it might have listed their workloads.
func (t *Table) EndLeftOut(at Position, listed, leftOut Listing, source string, awaited []string, end hop.Time) {
	if len(leftOut) > 0 {
		t.releaseUnsound(at, listed, t.sources.lookup(source), t.oneOf(awaited), end, func(copies []record) bool {
			return leftOut[copies[0].fingerprint()]
		})
	}
}
