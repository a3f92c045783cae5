package lease

import "slices"

// SecondHand returns what counts in a listing of a batch that is sent on another's behalf, and has yet to be
// applied. A file may be older than the end of a lease, so it answers for nothing that a stale source has sent.
// It keeps only what it adds under that source's name, which the listing would otherwise end unheard.
func (t *Table) SecondHand(b Batch, stale bool) *Batch {
	b.Events = slices.DeleteFunc(slices.Clone(b.Events), func(e Event) bool {
		switch e.Kind {
		case acquire:
			r := t.record(&b, &e)
			return !stale || sentBy(t.store.appendCopies(nil, &r), func(s sourceID) bool { return s == r.source })
		case route:
			_, repeat := t.routes.verdicts[t.routeCopy(&b, &e)]
			return stale && repeat
		case release, unready, ready:
		}
		return false
	})
	return &b
}
