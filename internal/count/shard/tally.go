package shard

import (
	"slices"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

const (
	// A merge passes over all rows, and moves most of them. So changes wait among the amends
	// until they are one in mergeShare of the rows, and a step costs its own rows.
	mergeShare = 4
	// Amends slow every reader, so the first cheapRows rows are not counted: they are merged in
	// 0.3 ms, and most windows have no more.
	cheapRows = 128 << 10
	// zeroShare bounds the rows that corrections have emptied at one in so many. Dropping
	// them at once would take another pass with each merge.
	zeroShare = 8
	// One zero for every gapShare rows is kept even then, so that a new row moves few others.
	gapShare = 16
	// A window is seeded once it has one row for every seedShare of the window before, unless
	// those are over maxSeeds. Such windows are mostly ghosts, and their changes wait anyway.
	seedShare = 32
	maxSeeds  = 2 * cheapRows
)

// A tally is a sorted list of counts that takes changes. Its counts are those of rows plus
// those of amends. Each of those sums is valid, and one of zero counts as absent.
type tally struct {
	rows    collapse.Hops
	emptied int // The number of zeros in rows.
	amends  amends
	// index has the last key of each of the first blocks of rows. Only merges use it, so it
	// belongs to the newest version.
	index []hop.Key
	// callers is shared by the versions that have these rows. It is nil if they are few.
	callers *callerIndex
	// seeded means that the zeros are waiting for their flows, and must not be dropped.
	seeded bool
	// sharing counts the versions that have these rows, and is nil if no other ever did.
	sharing *atomic.Int32
}

// fork returns a version of t that can be changed while t is read. It copies no row.
func (t *tally) fork() tally {
	if t.sharing == nil {
		t.sharing = new(atomic.Int32)
		t.sharing.Store(1)
	}
	t.sharing.Add(1)
	next := *t
	next.amends = slices.Clone(t.amends)
	return next
}

// release says that nobody reads t any longer. T may be nil.
func (t *tally) release() {
	if t != nil && t.sharing != nil {
		t.sharing.Add(-1)
	}
}

// weight is the memory that t holds, in rows.
func (t *tally) weight() int {
	rows := cap(t.rows.Counts)
	for _, change := range t.amends {
		rows += cap(change.Counts)
	}
	return rows
}

// length counts the rows and the amends.
func (t *tally) length() int {
	rows := t.rows.Len()
	for _, change := range t.amends {
		rows += change.Len()
	}
	return rows
}

func (t *tally) add(change []hop.Row, m *merger) {
	if len(change) == 0 {
		return
	}
	shared, cheap := t.sharing != nil && t.sharing.Load() > 1, m.cheap
	if shared { // A merge would first copy them all.
		cheap = 0
	}
	waiting := t.length() - t.rows.Len() + len(change)
	if waiting*mergeShare < t.rows.Len()-cheap || t.callers.isBuilt() && waiting*indexedShare < t.rows.Len() {
		t.amends = t.amends.with(collapse.HopsOf(change))
		return
	}
	if len(t.amends) > 0 {
		sum := append(t.amends, collapse.HopsOf(change)).in(collapse.AllKeys)
		m.gathered = sum.AppendRows(m.gathered[:0])
		change, t.amends = m.gathered, nil
	}
	if shared {
		t.rows = t.rows.Clone(min(len(change), t.rows.Len()/4))
	}
	t.release()
	t.sharing = nil
	m.merge(t, change)
	if !t.seeded && t.emptied*zeroShare > t.rows.Len() {
		t.rows, t.emptied = thinZeros(t.rows, t.rows, t.emptied)
		t.index = t.index[:0]
	}
	if cap(t.rows.Counts) > 2*t.rows.Len()+mergeShare { // Ghosts can be nine rows in ten.
		t.rows = t.rows.Clone(0)
	}
	t.callers = newCallerIndex(t.rows.Len(), m.cheap)
}

// follow is told of a count of so many rows for t, before that is added. When t first has a share
// of the rows of the window before, which one with a trickle of flows never does, it takes over
// from that as the one that is seeded. One that comes nearly whole needs no seeds.
func (t *tally) follow(before *tally, change int, m *merger) {
	seeds, had := before.rows.Len()-before.emptied, t.length()
	if had*seedShare < seeds && seeds <= (had+change)*seedShare {
		if before.seeded = false; 2*change < seeds && seeds <= maxSeeds {
			t.seed(before, m)
		}
	}
}

// seed gives t a zero for each hop that has flows in the window before. Most of those will come
// again and find their rows, and the others are gaps for the hops that are new.
func (t *tally) seed(before *tally, m *merger) {
	m.gathered = append(amends{t.rows}, t.amends...).in(collapse.AllKeys).AppendRows(m.gathered[:0])
	n := before.rows.Len()
	room := collapse.Hops{Keys: make([]hop.Key, n, n+n/zeroShare), Counts: make([]hop.Count, n, n+n/zeroShare)}
	rows, _ := thinZeros(room, before.rows, before.emptied)
	clear(rows.Counts)
	t.release()
	*t = tally{rows: rows, emptied: rows.Len(), seeded: true}
	m.merge(t, m.gathered)
}

// flips returns the hops that a change would give their first flow, or leave without any.
func (t *tally) flips(change collapse.Hops) (keys []hop.Key) {
	had := t.cursor()
	for i, k := range change.Keys {
		if flows := had.count(k).Flows; (flows == 0) != (flows+change.Counts[i].Flows == 0) {
			keys = append(keys, k)
		}
	}
	return keys
}

// A cursor looks up rising keys in a tally. The zero one has no rows.
type cursor []collapse.Hops

func (t *tally) cursor() cursor { return append(append(make(cursor, 0, 8), t.rows), t.amends...) }

func (c cursor) count(k hop.Key) (sum hop.Count) {
	for i := range c {
		list := &c[i]
		if *list = list.From(k); list.Len() > 0 && list.Keys[0] == k {
			sum = sum.Plus(list.Counts[0])
		}
	}
	return sum
}
