package lease

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// PartitionEvents is the size at which a partition is split. Rebuilding or ending one takes some 10 to 30 ms.
// Where a cut or a long entry pauses depends on it, so it is part of the log's format.
const PartitionEvents = 8192

// partitions divide the events by ranges of addresses, so that growing, cutting or ending one costs the same in any table.
//
// Invariant: the ranges follow from the log alone, and all the events of an address are in one store.
type partitions struct {
	// list is in the order of addresses, and its first begins at the least. It is replaced, never changed.
	list   []*store
	events int
	added  additions
	// resumedAt is the position at which a long entry last went on. Its events get no earlier one.
	resumedAt Position
}

// additions are the events of the entry that the writer is applying. They are numbered on from the events that the table had.
type additions struct {
	runs []addedRun
	next int
}

// An addedRun is the events [first, end) of a store, by index.
type addedRun struct {
	store              *store
	first, end, number int
}

func newPartitions(list []*store) partitions {
	p := partitions{list: list}
	for _, s := range list {
		p.events += len(s.events)
	}
	p.added.next = p.events
	return p
}

func (p *partitions) indexOf(a address.Address) int {
	return sort.Search(len(p.list)-1, func(i int) bool { return p.list[i+1].first.Compare(a) > 0 })
}

func (p *partitions) of(a address.Address) *store { return p.list[p.indexOf(a)] }

// eventOf returns that of a record that was read from memory.
func (p *partitions) eventOf(r *record) *event { return p.of(r.addr).event(r.ref) }

func (p *partitions) appendRecords(dst []record, a address.Address, v Position, from, to hop.Time) []record {
	return p.of(a).appendRecords(dst, a, v, from, to)
}

func (p *partitions) newestRevision(r *record) (record, revision) {
	return p.of(r.addr).newestRevision(r)
}

// add stores a record, and returns it as it is stored.
func (p *partitions) add(r *record, at Position) (*store, ref) {
	s, a := p.of(r.addr), &p.added
	if last := len(a.runs) - 1; last < 0 || a.runs[last].store != s || a.runs[last].end != len(s.events) {
		a.runs = append(a.runs, addedRun{s, len(s.events), len(s.events), a.next})
	}
	s.add(r, max(at, p.resumedAt))
	a.runs[len(a.runs)-1].end, a.next, p.events = len(s.events), a.next+1, p.events+1
	return s, ref(len(s.events))
}

// addedSince returns what the present entry has added since an extent.
func (p *partitions) addedSince(since Extent) []addedRun {
	runs := p.added.runs
	runs = slices.Clone(runs[sort.Search(len(runs), func(i int) bool { return runs[i].number+runs[i].end-runs[i].first > since.events }):])
	if len(runs) > 0 {
		runs[0].first += max(0, since.events-runs[0].number)
	}
	return runs
}

// A frozen has copies of some partitions, whose events, text and tombstones may be read without the lock.
type frozen []store

// since copies the partitions that have changed after a position. The caller is the writer, or holds the lock.
func (p *partitions) since(u Position) (changed frozen) {
	for _, s := range p.list {
		if s.changedAt() > u {
			changed = append(changed, *s)
		}
	}
	return changed
}

func (s *store) changedAt() (at Position) {
	if len(s.events) > 0 {
		at = s.events[len(s.events)-1].at
	}
	if len(s.tombstones) > 0 {
		at = max(at, s.tombstones[len(s.tombstones)-1].At)
	}
	return at
}

// freeze copies every partition. The caller is the writer, or holds the lock.
func (p *partitions) freeze() frozen { return p.freezeFrom(0) }

func (p *partitions) freezeFrom(first int) frozen {
	all := make(frozen, len(p.list)-first)
	for i, s := range p.list[first:] {
		all[i] = *s
	}
	return all
}

func (t *Table) freeze() frozen {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.store.freeze()
}

// events yields them all. Each address's come in the order of their positions.
func (f frozen) events(yield func(*event) bool) {
	for k := range f {
		for i := range f[k].events {
			if !yield(&f[k].events[i]) {
				return
			}
		}
	}
}

// refs yields where each of those is.
func (f frozen) refs(yield func(*store, ref) bool) {
	for k := range f {
		for i := range f[k].events {
			if !yield(&f[k], ref(i+1)) {
				return
			}
		}
	}
}

// Rebalance ends an entry, whose extents are then void. It splits some of the partitions that have grown large, and merges
// some that are small, at a cost that follows the entry's size. A table that is never rebalanced has one partition.
func (t *Table) Rebalance() {
	added := 0
	for _, run := range t.store.added.runs {
		added += run.end - run.first
	}
	t.store.added = additions{next: t.store.events}
	if t.BeforeTurns || t.long != nil {
		return
	}
	for i, budget := 0, t.PartitionEvents+2*min(added, 8*t.PartitionEvents); i < len(t.store.list) && budget > 0; i++ {
		s, rest := t.store.list[i], t.store.list[i+1:]
		switch {
		case len(s.events) > t.PartitionEvents && s.addresses > 1:
			pieces := s.split(t.PartitionEvents)
			t.replacePartitions(i, i+1, pieces...)
			i, budget = i+len(pieces)-1, budget-len(s.events)
		case len(rest) > 0 && len(s.events)+len(rest[0].events) <= t.PartitionEvents/4 && len(s.tombstones)+len(rest[0].tombstones) == 0:
			t.replacePartitions(i, i+2, s.merge(rest[0]))
			budget -= t.PartitionEvents / 4
		}
	}
}

func (t *Table) replacePartitions(from, to int, with ...*store) {
	next := newPartitions(slices.Replace(slices.Clone(t.store.list), from, to, with...))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.store = next
}

// split returns stores of about half a size each. Their sizes differ, so that an even load does not fill them all at once.
func (s *store) split(size int) (pieces []*store) {
	type head struct {
		addr   address.Address
		newest ref
	}
	heads := make([]head, 0, s.addresses)
	for i, followed := range s.followed() {
		if !followed {
			heads = append(heads, head{s.events[i].addr, ref(i + 1)})
		}
	}
	slices.SortFunc(heads, func(a, b head) int { return a.addr.Compare(b.addr) })
	var refs []ref
	for first, left := s.first, len(s.events); len(heads) > 0; left -= len(refs) {
		want := 1 + size/3 + int(hashAddress(heads[0].addr))%(size/3+1)
		for refs = refs[:0]; len(heads) > 0 && (len(refs) < want || left-len(refs) < size/4); heads = heads[1:] {
			had := len(refs)
			for i := heads[0].newest; i != 0; i = s.event(i).previous {
				refs = append(refs, i)
			}
			if had > 0 && len(refs) > size { // A busy address may so get a store of its own.
				refs = refs[:had]
				break
			}
		}
		slices.Sort(refs)
		if pieces = append(pieces, s.piece(first, refs, len(s.events) > 16*size)); len(heads) > 0 {
			first = heads[0].addr
		}
	}
	return pieces
}

// piece returns a store with all the events of some addresses. It may share their text, as the pieces of an earlier release's whole table do.
func (s *store) piece(first address.Address, refs []ref, shares bool) *store {
	piece := newStore(first, s.cutAt, len(refs))
	if shares {
		piece.text.pages = slices.Clip(s.text.pages)
	}
	for _, i := range refs {
		if e := *s.event(i); shares {
			piece.put(e)
		} else {
			piece.add(new(s.record(i)), e.at)
		}
	}
	piece.keepTombstones(s.tombstones)
	piece.completeHistories()
	return piece
}

// merge returns a store with the events of two neighbours that have no tombstones.
func (s *store) merge(next *store) *store {
	merged := newStore(s.first, max(s.cutAt, next.cutAt), len(s.events)+len(next.events))
	for i, j := ref(1), ref(1); len(merged.events) < len(s.events)+len(next.events); {
		from, at := next, &j
		if int(j) > len(next.events) || int(i) <= len(s.events) && s.event(i).at <= next.event(j).at {
			from, at = s, &i
		}
		merged.add(new(from.record(*at)), from.event(*at).at)
		*at++
	}
	merged.completeHistories()
	return merged
}

// A changeRun is a partition's events at one position, or else the revisions that a tombstone there stands for.
type changeRun struct {
	at        Position
	store     *store
	events    []event
	tombstone *tombstone
}

// runs returns what has come in (u, v], in the order of positions.
func (f frozen) runs(u, v Position) (runs []changeRun) {
	for k := range f {
		s := &f[k]
		for events := between(s.events, u, v); len(events) > 0; {
			same := between(events, 0, events[0].at)
			runs, events = append(runs, changeRun{at: events[0].at, store: s, events: same}), events[len(same):]
		}
		for i := range s.tombstones {
			if b := &s.tombstones[i]; u < b.At && b.At <= v {
				runs = append(runs, changeRun{at: b.At, store: s, tombstone: b})
			}
		}
	}
	slices.SortStableFunc(runs, func(a, b changeRun) int { return cmp.Compare(a.at, b.at) })
	return runs
}

// changes yields the events in (u, v], and in their places those that tombstones stand for, in pieces of up to lockedEvents.
func (f frozen) changes(u, v Position) iter.Seq[[]event] {
	return func(yield func([]event) bool) {
		for _, run := range f.runs(u, v) {
			for events := range slices.Chunk(run.events, lockedEvents) {
				if !yield(events) {
					return
				}
			}
			if run.tombstone != nil && !run.store.endEvents(*run.tombstone, yield) {
				return
			}
		}
	}
}
