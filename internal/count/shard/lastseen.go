package shard

import (
	"maps"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

const (
	// lastSeenFor is how far back a lastSeen reaches: the look-back of the last hour's ranges.
	lastSeenFor = history.Hour + LookBack
	// A window that is restingAfter behind the newest is held open, if it is not final. It
	// seldom changes, since leases are at most 90 s late.
	restingAfter = 3 * history.Minute
	// restartTicks is the least time between two starts of the held windows' lastSeen. It
	// must start again whenever one of them changes.
	restartTicks = 10
)

// A lastSeen says when each pair was last seen in the windows [from, to), in 16 bytes a
// pair. It spares the usual question the dozen files of its look-back or, while windows
// are held open, hundreds of spills. It is immutable, and in no snapshot.
type lastSeen struct {
	from, to hop.Window
	// The windows from sealed on were piles, none with a later stamp than this. Pairs
	// leaves out those from settled on.
	sealed, settled hop.Window
	stamp           uint64

	pairs, relayers []sighting
	// passed has, for each middlebox, a window after which no path went through it.
	passed map[hop.ServiceID]hop.Window
}

// current reports whether l still describes a shard with these files and piles.
func (l *lastSeen) current(c *history.Catalog, live piles, settled hop.Window) bool {
	return l.settled == min(settled, l.to) &&
		(l.sealed == l.to || l.sealed == c.Sealed && live.in(l.sealed, l.to).stamp() <= l.stamp)
}

// lastSeen returns one that has every sighting from since to its end that the question
// picks, or nil. Those within the question's own range do no harm: they are of pairs
// that its part lists anyway.
func (r *reading) lastSeen(q Question, since, settled hop.Window) *lastSeen {
	filter := q.filter()
	for _, l := range [...]*lastSeen{r.seen.held, r.seen.sealed} {
		if l == nil || filter.Caller != Any || l.from > since || l.to > min(q.To, r.rewound) {
			continue
		}
		if _, passed := l.passed[filter.Callee]; (!passed || !filter.Through) && l.current(r.catalog, r.live, settled) {
			return l
		}
	}
	return nil
}

// lastSeens has one for the sealed windows, and one that goes on into those that are held
// open, or nil.
type lastSeens struct{ sealed, held *lastSeen }

// keepLastSeen starts a job that brings one of s's up to date, if that is needed.
func (m *Machine) keepLastSeen(s *state, settled hop.Window) {
	seen, catalog := s.seen, s.catalog
	if seen.sealed.to < catalog.Sealed {
		runJob(m, s, func() (*lastSeen, error) { return seen.sealed.withFiles(m.store, catalog) },
			func(l *lastSeen) { s.setSeen(lastSeens{sealed: l}) })
		return
	}
	if len(s.live) == 0 {
		return
	}
	resting, base := history.Floor(s.live[len(s.live)-1].window-restingAfter, history.Minute), seen.held
	if base == nil || !base.current(catalog, s.live, settled) {
		if resting <= catalog.Sealed+history.Minute || m.ticks < m.nextRestart {
			return
		}
		base, m.nextRestart = seen.sealed, m.ticks+restartTicks
	}
	todo := s.live.in(max(base.to, horizon(resting)), resting)
	if len(todo) == 0 {
		return
	}
	to := min(resting, todo[0].window+history.TenMinutes) // A short job holds up no sealing.
	s.mu.Lock()
	todo = todo.in(0, to).pin()
	s.mu.Unlock()
	next := lastSeen{from: horizon(resting), to: to, sealed: base.sealed, settled: min(settled, to), stamp: s.stamp}
	runJob(m, s, func() (*lastSeen, error) {
		defer todo.release()
		return base.withPiles(m, next, todo)
	}, func(l *lastSeen) { s.setSeen(lastSeens{seen.sealed, l}) })
}

// horizon is where a lastSeen that ends at to starts.
func horizon(to hop.Window) hop.Window { return history.Floor(to-lastSeenFor, history.Hour) }

// withFiles returns l brought up to all that the catalog has sealed.
func (l *lastSeen) withFiles(store *history.Store, c *history.Catalog) (*lastSeen, error) {
	next := lastSeen{from: horizon(c.Sealed), to: c.Sealed, sealed: c.Sealed, settled: c.Sealed}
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
	next.fill(l, s, true)
	return &next, nil
}

// withPiles returns next, with the sightings of l and of the piles that follow it.
func (l *lastSeen) withPiles(m *Machine, next lastSeen, todo piles) (*lastSeen, error) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	next.from = max(next.from, l.from)
	open := todo.search(next.settled)
	for i, part := range [...]piles{todo[:open], todo[open:]} {
		s.piece.Reset()
		for _, p := range part {
			if err := addPile(&s.piece, p, m.forwarding(p.window, p.evidence), collapse.Everything); err != nil {
				return nil, err
			}
		}
		next.fill(l, s, i == 0)
		l = new(next)
	}
	return l, nil
}

// fill gives l the sightings of older, and those of the later windows in s.piece.
func (l *lastSeen) fill(older *lastSeen, s *scratch, settled bool) {
	added := s.sightings(s.piece.Table)
	if !settled {
		added.pairs = nil
	}
	l.pairs, l.relayers = latestOf(older.pairs, added.pairs, l.from), latestOf(older.relayers, added.relayers, l.from)
	l.passed = map[hop.ServiceID]hop.Window{}
	maps.Copy(l.passed, older.passed)
	maps.DeleteFunc(l.passed, func(_ hop.ServiceID, last hop.Window) bool { return last < l.from })
	for _, path := range s.piece.Paths {
		for i := range path.Via.Len() {
			l.passed[path.Via.At(i)] = l.to - 1
		}
	}
}

// latestOf merges two sorted lists, and leaves out what was last seen before since.
func latestOf(older, newer []sighting, since hop.Window) []sighting {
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
