package lease

import (
	"cmp"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	// longHistory is how many events an address has before it gets a history.
	longHistory = 16
	// checkpointSpacing is the fewest events between checkpoints. Where the events allow,
	// there are under twice as many, so a short read resolves at most usualEvents.
	checkpointSpacing = 4
	// A history is given up, to be made again, once early events have shifted it maxShifts times over.
	maxShifts = 256
)

// A history indexes the events of a busy address by time, so that reading a stretch
// costs only the events in it. It is derived, may differ between replicas, and changes
// no answer. Table.mu guards it.
type history struct {
	// refs are in the order of their from.
	refs []ref
	// checkpoints are in order too. The first is the zero checkpoint.
	checkpoints []checkpoint
	// No checkpoint before firstStale is stale.
	firstStale int
	// shifted counts the refs that inserts have moved since the last repair.
	shifted int
	// claimed says that the address has claims or sightings, and irregular that it has some record other than a claim with no marks. A sighting
	// outlasts later acquires, and claims end them, so with both it has no checkpoints.
	claimed, irregular bool
	senders
}

// A checkpoint stands for the refs before index, at any position from at on.
//
// Those all count from before time, and all the others have a time of their own that
// is no earlier. So none of the former can end, release or be a copy of one of the
// latter, and from time on they matter only if they still hold, or have displaced a claim for good. Among claims the former also came first,
// so none of them replaces one of the latter.
type checkpoint struct {
	time    hop.Time
	at      Position
	index   int
	holding []ref
	// newest is the last to have come of the refs before index.
	newest ref
	// stale says that an event has come in before it, since the last repair.
	stale bool
}

func (h *history) note(s *store, i ref) {
	f := &s.event(i).fact
	h.senders.note(f)
	if h.claimed, h.irregular = h.claimed || f.is(isClaim|sighted), h.irregular || f.flags != isClaim; h.claimed && h.irregular {
		h.checkpoints = h.checkpoints[:1]
	}
}

// startHistory gives an address a history if it has enough events, given its newest.
func (s *store) startHistory(newest ref) {
	if newest == 0 || s.depths[newest-1] < longHistory {
		return
	}
	h := &history{checkpoints: make([]checkpoint, 1)}
	for i := newest; i != 0; i = s.event(i).previous {
		h.refs = append(h.refs, i)
		h.note(s, i)
	}
	slices.SortFunc(h.refs, func(a, b ref) int { return cmp.Compare(s.event(a).from, s.event(b).from) })
	s.histories[s.event(newest).addr] = h
}

// completeHistories adds every checkpoint that is due, to a store that has no readers yet.
func (s *store) completeHistories() {
	for a := range s.histories {
		s.mendHistory(a)
	}
}

// mendHistory brings an address's history up to date with the events that were added.
func (s *store) mendHistory(a address.Address) {
	if s.histories[a] == nil {
		s.startHistory(s.last(a))
	}
	s.histories[a].repair(s)
}

// insert adds an event. The checkpoints stay right for earlier positions, and are right
// for the event's own once repair has run.
func (h *history) insert(s *store, i ref) {
	e := s.event(i)
	h.note(s, i)
	at, next := h.after(s, e.from), h.checkpointAfter(e.time)
	h.refs, h.shifted = slices.Insert(h.refs, at, i), h.shifted+len(h.refs)-at
	if h.claimed {
		h.checkpoints = h.checkpoints[:next]
	}
	h.checkpoints = slices.Delete(h.checkpoints, next, h.checkpointAfter(e.from))
	for k := next; k < len(h.checkpoints); k++ {
		h.checkpoints[k].index++
	}
	if next < len(h.checkpoints) {
		h.checkpoints[next].stale = true
	}
	h.firstStale = min(h.firstStale, next)
}

// checkpointAfter returns the index of the first checkpoint that is after t. It is never 0.
func (h *history) checkpointAfter(t hop.Time) int {
	return 1 + sort.Search(len(h.checkpoints)-1, func(i int) bool { return h.checkpoints[1+i].time > t })
}

// after returns the index of the first ref that counts from after t.
func (h *history) after(s *store, t hop.Time) int {
	if s.event(h.refs[len(h.refs)-1]).from <= t {
		return len(h.refs)
	}
	return sort.Search(len(h.refs), func(i int) bool { return s.event(h.refs[i]).from > t })
}

// repair works out the stale checkpoints again, and adds those that are due. A late event
// costs only as many as it changes: one that comes out as it was still stands for the
// earlier positions too, and so do those after it.
func (h *history) repair(s *store) {
	for k := h.firstStale; k < len(h.checkpoints); k++ {
		if !h.checkpoints[k].stale {
			continue
		}
		between := h.divide(s, h.checkpoints[k-1], h.checkpoints[k].index)
		h.checkpoints = slices.Insert(h.checkpoints, k, between...)
		k += len(between)
		old := &h.checkpoints[k]
		old.stale = false
		if now := h.advance(s, h.checkpoints[k-1], old.index); !slices.Equal(now.holding, old.holding) {
			old.at, old.holding = now.at, now.holding
			if k+1 < len(h.checkpoints) {
				h.checkpoints[k+1].stale = true
			}
		}
	}
	h.checkpoints = append(h.checkpoints, h.divide(s, h.checkpoints[len(h.checkpoints)-1], len(h.refs))...)
	h.firstStale, h.shifted = len(h.checkpoints), 0
}

// divide returns the checkpoints that are due after last, among the refs before index end.
func (h *history) divide(s *store, last checkpoint, end int) (found []checkpoint) {
	refs := h.refs[last.index:end]
	if len(refs) < 2*checkpointSpacing || h.claimed && h.irregular {
		return nil
	}
	// earliest has the least time from each ref on, and oldest the least ref.
	earliest, oldest := make([]hop.Time, len(refs)+1), make([]ref, len(refs)+1)
	earliest[len(refs)], oldest[len(refs)] = hop.Forever, ^ref(0)
	for i, r := range slices.Backward(refs) {
		earliest[i], oldest[i] = min(earliest[i+1], s.event(r).time), min(oldest[i+1], r)
	}
	for i, first, newest := 1, last.index, last.newest; i <= len(refs)-checkpointSpacing; i++ {
		if newest = max(newest, refs[i-1]); h.claimed && oldest[i] < newest {
			continue
		}
		// Many tenures at once space the checkpoints out, so that these stay linear in size.
		if first+i-last.index >= max(checkpointSpacing, len(last.holding)) && earliest[i] > s.event(refs[i-1]).from {
			last = h.advance(s, last, first+i)
			found = append(found, last)
		}
	}
	return found
}

// advance returns the checkpoint at an index, given an earlier one.
func (h *history) advance(s *store, last checkpoint, index int) checkpoint {
	next := checkpoint{time: s.event(h.refs[index-1]).from + 1, at: last.at, index: index, newest: last.newest}
	records := make([]record, 0, usualEvents)
	for _, refs := range [][]ref{last.holding, h.refs[last.index:index]} {
		for _, r := range refs {
			records, next.at, next.newest = append(records, s.record(r)), max(next.at, s.event(r).at), max(next.newest, r)
		}
	}
	slices.SortFunc(records, record.compare)
	if h.claimed {
		_, revisions := revisionsOf(records)
		first, second := lastDisplacers(revisions, next.time)
		follows := false // A revision ends only by the next of its claim.
		for i, v := range revisions {
			follows = i == first || i == second || follows && sameEvent(&records[v.record], &records[v.record-1])
			if follows || !v.isOver(next.time) {
				next.holding = append(next.holding, records[v.record].ref)
			}
		}
		return next
	}
	for i, holds := range stillHolding(records, appendTenures(make([]tenure, 0, usualEvents), records), next.time) {
		if holds {
			next.holding = append(next.holding, records[i].ref)
		}
	}
	return next
}

// lastDisplacers returns the indexes, or -1, of two revisions that displace all that those which are over by a time do.
// The second is for the tenant that the first spares.
func lastDisplacers(revisions []revision, before hop.Time) (first, second int) {
	last := func(wanted func(*revision) bool) int {
		found := -1
		for i := range revisions {
			if v := &revisions[i]; v.isOver(before) && v.displacesFrom() != hop.Forever && wanted(v) && (found < 0 || v.Since > revisions[found].Since) {
				found = i
			}
		}
		return found
	}
	if first = last(func(*revision) bool { return true }); first < 0 || revisions[first].startOf == 0 {
		return first, -1
	}
	return first, last(func(v *revision) bool { return v.startOf != revisions[first].startOf })
}

func (h *history) appendRecords(dst []record, s *store, v Position, from, to hop.Time) []record {
	usable := h.checkpointAfter(from) - 1
	for h.checkpoints[usable].at > v {
		usable--
	}
	c := h.checkpoints[usable]
	for _, i := range c.holding {
		dst = append(dst, s.record(i))
	}
	for _, i := range h.refs[c.index:] {
		e := s.event(i)
		if e.from >= to {
			break
		}
		if e.at <= v {
			dst = append(dst, s.record(i))
		}
	}
	return dst
}

// overtaken returns a time from which e changes nothing, because a later acquire that was
// there by e's position does all that e does. It looks only a little way ahead.
func (h *history) overtaken(s *store, e *event) hop.Time {
	rivals := h.mayConflict()
	if h.claimed || rivals && (e.is(isRelease) || s.hasCopies(e)) {
		return hop.Forever // It may end a lease that no later acquire would have.
	}
	rest := h.refs[h.after(s, e.from):]
	for _, i := range rest[:min(len(rest), 4*longHistory)] {
		later := s.event(i)
		if !later.is(isRelease) && later.at <= e.at && later.time > e.time && (later.source == e.source || !rivals) {
			return later.from
		}
	}
	return hop.Forever
}
