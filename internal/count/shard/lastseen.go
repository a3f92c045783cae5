package shard

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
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
	// A long lease outage leaves millions of ghosts in the held windows. Their lastSeen is given
	// up for crowdedTicks once it has more than a heldShare of the resident rows: 27 MB a
	// shard. Questions then read those windows, as they do while late leases are changing them.
	heldShare    = 4
	crowdedTicks = 600
	// The sealed windows' lastSeen starts anew once all shards' would take a sealedShare of the memory, at wayBytes each.
	// Questions then read the files of the time that it lacks.
	sealedShare, wayBytes = 8, 40
)

// A lastSeen says when each way was last seen in the windows [from, to), in 40 bytes a
// way. It spares the usual question the dozen files of its look-back or, while windows
// are held open, hundreds of spills. It is immutable, and in no snapshot.
type lastSeen struct {
	from, to hop.Window
	// The windows from sealed on were segments, none with a later stamp than this. Those from
	// settled on were open, and were followed by this version of the routes.
	sealed, settled hop.Window
	stamp           uint64
	routes          *lease.Routes

	// Pairs and relayers are of the settled windows, and open and openRelayers of the others.
	pairs, relayers, open, openRelayers []Sighting
	// index and openIndex are of pairs and open. Each is made when a question first needs it.
	index, openIndex func() *sightingIndex
}

// A sightingIndex has the places in a list of each caller's sightings, and of those through each middlebox.
type sightingIndex struct {
	callers *callerBuckets
	through map[hop.ServiceID][]uint32
}

func indexSightings(seen []Sighting) func() *sightingIndex {
	return sync.OnceValue(func() *sightingIndex {
		x := &sightingIndex{bucketCallers(seen, func(s *Sighting) hop.ServiceID { return s.Pair.Caller() }), map[hop.ServiceID][]uint32{}}
		for at := range seen {
			for via, i := seen[at].Via, 0; i < via.Len(); i++ {
				x.through[via.At(i)] = append(x.through[via.At(i)], uint32(at))
			}
		}
		return x
	})
}

// current reports whether l still describes a shard with these files and segments.
func (l *lastSeen) current(c *history.Catalog, live segments, settled hop.Window) bool {
	return l.settled == min(settled, l.to) &&
		(l.sealed == l.to || l.sealed == c.Sealed && live.in(l.sealed, l.to).stamp() <= l.stamp)
}

// followsRoutes reports whether l's open sightings are still what the routes make them.
func (l *lastSeen) followsRoutes(routes routing) bool {
	return l.settled == l.to || l.routes == routes.version(l.to-1)
}

// lastSeen returns one that has every sighting that a look picks, up to its end, or nil. Relays are those of the range.
// Sightings within the question's own range do no harm: they are of ways that its part lists anyway.
func (r *reading) lastSeen(at *look, relays []Edge) *lastSeen {
	// A sighting after the range hides the one before it, which matters unless only relayers are wanted and the range has it too.
	hides := func(s Sighting) bool {
		return s.Last >= at.To && !slices.ContainsFunc(relays, func(e Edge) bool { return e.Pair == s.Pair })
	}
	for _, l := range [...]*lastSeen{r.seen.held, r.seen.sealed} {
		if l == nil || l.from > at.since || l.to > r.rewound || !l.current(r.catalog, r.live, at.part.FixedBefore()) || at.quiet && !l.followsRoutes(r.routes) {
			continue
		}
		if l.to <= at.To || !at.vouching && !at.quiet && !slices.ContainsFunc(slices.Concat(at.asked(l.relayers, nil), at.asked(l.openRelayers, nil)), hides) {
			return l
		}
	}
	return nil
}

// lastSeens has one for the sealed windows, and one that goes on into those that are held
// open, or nil.
type lastSeens struct{ sealed, held *lastSeen }

// keepLastSeen starts a job that brings one of s's up to date, if that is needed.
func (m *Machine) keepLastSeen(s *state, view *control.View, routes routing, own marks) {
	seen, catalog := s.seen, s.catalog
	if seen.sealed.to < catalog.Sealed {
		runJob(m, s, func() (*lastSeen, error) { return seen.sealed.withFiles(m.store, catalog, m.maxWays()) },
			func(l *lastSeen) { s.setSeen(lastSeens{sealed: l}) })
		return
	}
	if len(s.live) == 0 {
		return
	}
	resting, base := history.Floor(s.live[len(s.live)-1].window-restingAfter, history.Minute), seen.held
	if base == nil || !base.current(catalog, s.live, own.settled) || !base.followsRoutes(routes) {
		s.setSeen(lastSeens{sealed: seen.sealed})
		// While corrections go on, it would be out of date before it was done.
		if held := s.live.in(0, resting); held.length() >= laggingRows && held.stamp() != m.heldStamp {
			m.heldStamp, m.nextRestart = held.stamp(), max(m.nextRestart, m.ticks+restartTicks)
		}
		if resting <= catalog.Sealed+history.Minute || m.ticks < m.nextRestart {
			return
		}
		base, m.nextRestart = seen.sealed, m.ticks+restartTicks
	}
	todo := s.live.in(max(base.to, horizon(resting)), resting)
	if len(todo) == 0 || todo[:1].length() > max(largeRows, m.maxWays()) {
		return
	}
	// A short job holds up no sealing, and sums few rows.
	n := 1
	for n < len(todo) && todo[n].window < todo[0].window+history.TenMinutes && todo[:n+1].length() < largeRows {
		n++
	}
	to := resting
	if n < len(todo) {
		to = todo[n].window
	}
	next := lastSeen{from: horizon(resting), to: to, sealed: base.sealed, settled: min(own.settled, to), stamp: s.stamp, routes: routes.version(to - 1)}
	if !base.followsRoutes(routes) {
		return // A route has changed this instant, and next has only the new version.
	}
	first := max(todo[0].window, base.to, horizon(resting))
	r := &reading{machine: m, view: view, routes: routes, cache: s.cache, catalog: catalog, own: own}
	r.start, _ = historyStart(catalog, view)
	s.mu.Lock()
	r.pinned = s.live.in(history.Floor(first-LookBack, history.TenMinutes), to).pin()
	r.aside = s.aside.pin(collapse.Flows, first, to)
	s.mu.Unlock()
	runJob(m, s, func() (*lastSeen, error) {
		r.live, r.scratch = r.pinned, scratches.Get().(*scratch)
		defer r.close()
		return base.withSegments(r, next, first)
	}, func(l *lastSeen) {
		if len(l.open) > m.config.ResidentRows/m.config.Shards/heldShare || len(l.pairs)+len(l.relayers) > m.maxWays() {
			l, m.nextRestart = nil, m.ticks+crowdedTicks
		}
		s.setSeen(lastSeens{seen.sealed, l})
	})
}

func (m *Machine) maxWays() int {
	return RowsIn(cmp.Or(m.config.Env.Memory().Limit, math.MaxInt64) / sealedShare / wayBytes / int64(m.config.Shards))
}

// horizon is where a lastSeen that ends at to starts.
func horizon(to hop.Window) hop.Window { return history.Floor(to-lastSeenFor, history.Hour) }

// withFiles returns l brought up to all that the catalog has sealed.
func (l *lastSeen) withFiles(store *history.Store, c *history.Catalog, maxWays int) (*lastSeen, error) {
	from := max(horizon(c.Sealed), l.to)
	if from < c.Fine {
		from = history.Floor(from, history.Hour)
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	var sum collapse.Sum
	sum.Bound(func(rows int) bool { return rows > maxWays })
	if _, err := store.Sum(&sum, c, collapse.AllEdges, from, c.Sealed); err != nil {
		return nil, err
	}
	return l.withSealed(sum.Table, c.Sealed, maxWays, s), nil
}

// withSealed returns l with the rows of the sealed windows from its end up to another, or an empty one if those are too many.
func (l *lastSeen) withSealed(rows collapse.Table, to hop.Window, maxWays int, s *scratch) *lastSeen {
	next := lastSeen{from: to, to: to, sealed: to, settled: to}
	if max(len(l.pairs)+len(l.relayers), len(rows.Rows)) <= maxWays {
		next.from = max(horizon(to), l.from)
		next.fill(l, rows, s, true)
	}
	return &next
}

// withSegments returns next, with the sightings of l and of the reading's segments from first on.
func (l *lastSeen) withSegments(r *reading, next lastSeen, first hop.Window) (*lastSeen, error) {
	if err := r.learnRecentBackends(first, r.own.settled); err != nil {
		return nil, err
	}
	next.from = max(next.from, l.from)
	open := min(max(first, next.settled), next.to)
	for i, part := range [...][2]hop.Window{{first, open}, {open, next.to}} {
		r.piece.Reset()
		if _, err := r.addSegments(&r.piece, part[0], part[1], collapse.AllEdges); err != nil {
			return nil, err
		}
		next.fill(l, r.piece.Table, r.scratch, i == 0)
		l = new(next)
	}
	return l, nil
}

// fill gives l the sightings of older, and those of the later windows in rows.
func (l *lastSeen) fill(older *lastSeen, rows collapse.Table, s *scratch, settled bool) {
	added, open := s.sightings(rows, collapse.Flows, settled), new(digest)
	if !settled {
		added, open = open, added
	}
	l.pairs, l.open = latest(older.pairs, added.pairs, l.from), latest(older.open, open.pairs, l.from)
	l.relayers, l.openRelayers = latest(older.relayers, added.relayers, l.from), latest(older.openRelayers, open.relayers, l.from)
	l.index, l.openIndex = indexSightings(l.pairs), indexSightings(l.open)
}

// into returns those of the sorted sightings whose callee is s, which may be Any.
func into(seen []Sighting, s hop.ServiceID) []Sighting {
	if s == Any {
		return seen
	}
	first, end := placesInto(seen, s)
	return seen[first:end]
}

func placesInto(seen []Sighting, s hop.ServiceID) (first, end int) {
	first = sort.Search(len(seen), func(i int) bool { return seen[i].Pair.Callee() >= s })
	for end = first; end < len(seen) && seen[end].Pair.Callee() == s; {
		end++
	}
	return first, end
}
