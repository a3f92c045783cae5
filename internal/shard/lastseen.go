package shard

import (
	"maps"
	"sort"

	"github.com/leasemap/leasemap/internal/collapse"
	"github.com/leasemap/leasemap/internal/history"
	"github.com/leasemap/leasemap/internal/hop"
)

// lastSeenFor is how far back a lastSeen reaches: the look-back of the last hour's ranges.
const lastSeenFor = history.Hour + LookBack

// A lastSeen says when each pair was last seen in the sealed windows [from, to), in 16
// bytes a pair. It spares the usual question the dozen files of its look-back. It is
// immutable, and made from the files, so it is in no snapshot.
type lastSeen struct {
	from, to        hop.Window
	pairs, relayers []sighting
	// passed has, for each middlebox, a window after which no path went through it.
	passed map[hop.ServiceID]hop.Window
}

// serves reports whether l has every sighting from since to l.to that the filter picks,
// and none from end on. Those within a question's own range do no harm: they are of
// pairs that its part lists anyway.
func (l *lastSeen) serves(filter collapse.Filter, since, end hop.Window) bool {
	_, passed := l.passed[filter.Callee]
	return filter.Caller == Any && !(filter.Through && passed) && l.from <= since && l.to <= end
}

// extended returns l brought up to all that the catalog has sealed.
func (l *lastSeen) extended(store *history.Store, c *history.Catalog) (*lastSeen, error) {
	next := &lastSeen{from: history.Floor(c.Sealed-lastSeenFor, history.Hour), to: c.Sealed, passed: map[hop.ServiceID]hop.Window{}}
	from := max(next.from, l.to)
	if from < c.Fine {
		from = history.Floor(from, history.Hour)
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.piece.Reset()
	if _, err := store.Sum(&s.piece, c, collapse.Everything, from, next.to); err != nil {
		return nil, err
	}
	added := s.sightings(s.piece.Table)
	next.pairs, next.relayers = latest(l.pairs, added.pairs, next.from), latest(l.relayers, added.relayers, next.from)
	maps.Copy(next.passed, l.passed)
	maps.DeleteFunc(next.passed, func(_ hop.ServiceID, last hop.Window) bool { return last < next.from })
	for _, path := range s.piece.Paths {
		for i := range path.Via.Len() {
			next.passed[path.Via.At(i)] = next.to - 1
		}
	}
	return next, nil
}

// latest merges two sorted lists, and leaves out what was last seen before since.
func latest(older, newer []sighting, since hop.Window) []sighting {
	all := make([]sighting, 0, max(len(older), len(newer))+len(newer)/8)
	for len(older)+len(newer) > 0 {
		var s sighting
		switch {
		case len(newer) == 0 || len(older) > 0 && older[0].pair < newer[0].pair:
			s, older = older[0], older[1:]
		case len(older) == 0 || newer[0].pair < older[0].pair:
			s, newer = newer[0], newer[1:]
		default:
			s, older, newer = newer[0], older[1:], newer[1:]
		}
		if s.last >= since {
			all = append(all, s)
		}
	}
	return all
}

// into returns those of the sorted sightings whose callee is s, which may be Any.
func into(seen []sighting, s hop.ServiceID) []sighting {
	if s == Any {
		return seen
	}
	seen = seen[sort.Search(len(seen), func(i int) bool { return seen[i].pair.Callee() >= s }):]
	end := 0
	for end < len(seen) && seen[end].pair.Callee() == s {
		end++
	}
	return seen[:end]
}
