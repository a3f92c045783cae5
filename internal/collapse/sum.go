package collapse

import (
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/hop"
)

// A PathID is an index in Sum.Paths.
type PathID uint32

// A Row is the flows that one caller sent down one path, from window First to
// window Last. A caller that is a middlebox makes it a relay.
type Row struct {
	Path        PathID
	Caller      hop.Party
	Flows       int64
	First, Last hop.Window
}

// A Table is a list of rows in no order, with the paths that they name.
type Table struct {
	Paths []Path
	Rows  []Row
}

// Clone returns a copy that shares no memory with t.
func (t Table) Clone() Table { return Table{slices.Clone(t.Paths), slices.Clone(t.Rows)} }

// A Sum adds up rows by path and caller. The zero value is empty and ready.
type Sum struct {
	Table
	ids map[Path]PathID
	// An open-addressed index of Rows, at most half full. Each slot holds a row's
	// number plus one, or zero.
	slots []uint32
	shift uint
}

const (
	minSlots = 64
	// A map keeps its size when it is cleared, and then clearing it again is slow.
	maxReusedPaths = 256
)

// Reset empties s, and keeps its memory.
func (s *Sum) Reset() {
	if len(s.ids) > maxReusedPaths {
		s.ids = nil
	}
	clear(s.ids)
	s.Paths, s.Rows, s.slots = s.Paths[:0], s.Rows[:0], s.slots[:0]
}

// Intern returns p's id, adding p to Paths if it is new.
func (s *Sum) Intern(p Path) PathID {
	id, ok := s.ids[p]
	if !ok {
		if s.ids == nil {
			s.ids = map[Path]PathID{}
		}
		id = PathID(len(s.Paths))
		s.ids[p], s.Paths = id, append(s.Paths, p)
	}
	return id
}

// Add adds r to the row with the same path and caller, and returns that row's
// place in Rows.
func (s *Sum) Add(r Row) int {
	if 2*len(s.Rows) >= len(s.slots) {
		s.grow()
	}
	for i := s.home(r.Path, r.Caller); ; i = (i + 1) & (len(s.slots) - 1) {
		n := int(s.slots[i]) - 1
		if n < 0 {
			s.Rows = append(s.Rows, r)
			s.slots[i] = uint32(len(s.Rows))
			return len(s.Rows) - 1
		}
		if have := &s.Rows[n]; have.Path == r.Path && have.Caller == r.Caller {
			have.Flows += r.Flows
			have.First, have.Last = min(have.First, r.First), max(have.Last, r.Last)
			return n
		}
	}
}

func (s *Sum) home(path PathID, caller hop.Party) int {
	return int((uint64(path)*0xC2B2AE3D27D4EB4F + uint64(caller>>2)*0x9E3779B97F4A7C15) >> (s.shift & 63))
}

func (s *Sum) grow() {
	size := max(minSlots, 4*len(s.slots))
	s.slots = slices.Grow(s.slots[:0], size)[:size]
	clear(s.slots)
	s.shift = uint(64 - bits.TrailingZeros(uint(size)))
	for n, r := range s.Rows {
		i := s.home(r.Path, r.Caller)
		for s.slots[i] != 0 {
			i = (i + 1) & (size - 1)
		}
		s.slots[i] = uint32(n + 1)
	}
}

// AddTable adds every row of t.
func (s *Sum) AddTable(t Table) {
	ids := make([]PathID, len(t.Paths))
	for i, p := range t.Paths {
		ids[i] = s.Intern(p)
	}
	for _, r := range t.Rows {
		r.Path = ids[r.Path]
		s.Add(r)
	}
}

// AddHops collapses sorted hops of window w, and adds those that match the filter.
func (s *Sum) AddHops(w hop.Window, hops []hop.Row, f Forwarding, filter Filter) {
	if filter.Caller != Any {
		for i, h := range hops {
			if h.Key.Caller().Service() == filter.Caller {
				s.addDoor(w, hops[i:i+1], f, filter)
			}
		}
		return
	}
	for len(hops) > 0 {
		n := 1
		for last := hops[0].Key | hop.Key(lastParty); n < len(hops) && hops[n].Key <= last; {
			n++
		}
		s.addDoor(w, hops[:n], f, filter)
		hops = hops[n:]
	}
}

// addDoor adds hops that share their callee and port.
func (s *Sum) addDoor(w hop.Window, hops []hop.Row, f Forwarding, filter Filter) {
	direct := Unfollowed(hops[0].Key)
	followed := direct
	if direct.Unresolved {
		followed = f.Follow(hops[0].Key)
	}
	if followed.Via == "" {
		s.addRun(w, hops, direct, filter, func(hop.Party) bool { return true })
		return
	}
	s.addRun(w, hops, direct, filter, hop.Party.Middlebox)
	s.addRun(w, hops, followed, filter, func(caller hop.Party) bool { return !caller.Middlebox() })
}

// addRun adds the hops whose callers take the path.
func (s *Sum) addRun(w hop.Window, hops []hop.Row, path Path, filter Filter, takes func(hop.Party) bool) {
	if !filter.MatchesPath(path) {
		return
	}
	var id PathID
	interned := false
	for _, h := range hops {
		if !takes(h.Key.Caller()) {
			continue
		}
		if !interned {
			id, interned = s.Intern(path), true
		}
		s.Add(Row{id, h.Key.Caller(), h.Flows, w, w})
	}
}
