package lease

import (
	"cmp"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	// longHistory is how many events an address has before it gets a history.
	longHistory = 16
	// checkpointSpacing is how many events lie between checkpoints, where that can be.
	// With the acquire that holds, a read then resolves about usualEvents.
	checkpointSpacing = 6
)

// A history indexes the events of a busy address by time, so that reading a stretch
// costs only the events in it. It is derived, may differ between replicas, and changes
// no answer. Table.mu guards it.
type history struct {
	// refs are in the order of their from.
	refs []ref
	// checkpoints are in order too. The first is the zero checkpoint.
	checkpoints []checkpoint
	// source sent an acquire, mixed says that another did too, and promises that one
	// is until released.
	source                    sourceID
	acquired, mixed, promises bool
}

// A checkpoint stands for the refs before index, at any position from at on.
//
// Those all count from before time, and all the others have a time of their own that
// is no earlier. So none of the former can end, release or be a copy of one of the
// latter, and from time on they matter only if they still hold.
type checkpoint struct {
	time    hop.Time
	at      Position
	index   int
	holding []ref
}

// startHistory gives an address a history if it has enough events, given its newest.
func (s *store) startHistory(newest ref) {
	count := 0
	for i := newest; i != 0 && count < longHistory; i = s.event(i).previous {
		count++
	}
	if count < longHistory {
		return
	}
	h := &history{checkpoints: make([]checkpoint, 1)}
	for i := newest; i != 0; i = s.event(i).previous {
		h.refs = append(h.refs, i)
		h.note(s.event(i))
	}
	slices.SortFunc(h.refs, func(a, b ref) int { return cmp.Compare(s.event(a).from, s.event(b).from) })
	s.histories[s.event(newest).addr] = h
}

// completeHistories adds every checkpoint that is due, to a store that has no readers yet.
func (s *store) completeHistories() {
	for _, h := range s.histories {
		h.checkpoints = h.moreCheckpoints(s)
	}
}

func (h *history) note(e *event) {
	if !e.is(isRelease) {
		h.mixed = h.mixed || h.acquired && e.source != h.source
		h.source, h.acquired, h.promises = e.source, true, h.promises || e.is(promised)
	}
}

// insert adds an event, and drops the checkpoints that it falls behind.
func (h *history) insert(s *store, i ref) {
	e := s.event(i)
	h.note(e)
	h.refs = slices.Insert(h.refs, h.after(s, e.from), i)
	for h.checkpoints[len(h.checkpoints)-1].time > e.time {
		h.checkpoints = h.checkpoints[:len(h.checkpoints)-1]
	}
}

// after returns the index of the first ref that counts from after t.
func (h *history) after(s *store, t hop.Time) int {
	if s.event(h.refs[len(h.refs)-1]).from <= t {
		return len(h.refs)
	}
	return sort.Search(len(h.refs), func(i int) bool { return s.event(h.refs[i]).from > t })
}

// moreCheckpoints returns the checkpoints and those that are due after them. It changes
// nothing that a reader can see, so the writer calls it without the lock.
func (h *history) moreCheckpoints(s *store) []checkpoint {
	all := h.checkpoints
	last := all[len(all)-1]
	first := last.index
	if len(h.refs)-first <= checkpointSpacing {
		return all
	}
	// earliest has the least time from each ref on.
	earliest, least := make([]hop.Time, len(h.refs)-first), hop.Forever
	for i := range slices.Backward(earliest) {
		least = min(least, s.event(h.refs[first+i]).time)
		earliest[i] = least
	}
	records := make([]record, 0, usualEvents)
	for i := first + 1; i < len(h.refs); i++ {
		next := checkpoint{time: s.event(h.refs[i-1]).from + 1, at: last.at, index: i}
		// Many claims at once space the checkpoints out, so that these stay linear in size.
		if i-last.index < max(checkpointSpacing, len(last.holding)) || earliest[i-first] < next.time {
			continue
		}
		records = records[:0]
		for _, refs := range [][]ref{last.holding, h.refs[last.index:i]} {
			for _, r := range refs {
				records, next.at = append(records, s.record(r)), max(next.at, s.event(r).at)
			}
		}
		slices.SortFunc(records, record.compare)
		for k, holds := range stillHolding(records, appendClaims(make([]claim, 0, usualEvents), records)) {
			if holds {
				next.holding = append(next.holding, records[k].ref)
			}
		}
		all, last = append(all, next), next
	}
	return all
}

func (h *history) appendRecords(dst []record, s *store, v Position, from, to hop.Time) []record {
	usable := sort.Search(len(h.checkpoints), func(i int) bool { return h.checkpoints[i].time > from || h.checkpoints[i].at > v })
	c := h.checkpoints[max(usable, 1)-1]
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
	rivals := h.promises && h.mixed
	if rivals && (e.is(isRelease) || s.hasCopies(e)) {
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
