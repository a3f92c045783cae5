package collapse

import (
	"math"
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
	next  int // The place after the row that was last added to.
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

// Add adds flows, seen from first to last, to the row of path and caller. It returns
// that row's place in Rows.
func (s *Sum) Add(path PathID, caller hop.Party, flows int64, first, last hop.Window) int {
	// Windows list much the same rows in the same order, so try the next row first.
	n := s.next
	if n >= len(s.Rows) || s.Rows[n].Path != path || s.Rows[n].Caller != caller {
		n = s.find(path, caller)
	}
	s.next = n + 1
	r := &s.Rows[n]
	r.Flows, r.First, r.Last = r.Flows+flows, min(r.First, first), max(r.Last, last)
	return n
}

// find returns the place of a row, which it adds, empty, if it is new.
func (s *Sum) find(path PathID, caller hop.Party) int {
	if 2*len(s.Rows) >= len(s.slots) {
		s.grow()
	}
	i := s.home(path, caller)
	for ; s.slots[i] != 0; i = (i + 1) & (len(s.slots) - 1) {
		if n := int(s.slots[i]) - 1; s.Rows[n].Path == path && s.Rows[n].Caller == caller {
			return n
		}
	}
	s.Rows = append(s.Rows, Row{Path: path, Caller: caller, First: math.MaxInt64})
	s.slots[i] = uint32(len(s.Rows))
	return len(s.Rows) - 1
}

// home must have nothing in common with hop.Key.Shard, or a shard's rows, which all
// agree on that hash, crowd into a few slots.
func (s *Sum) home(path PathID, caller hop.Party) int {
	h := (uint64(path)<<32 | uint64(caller)) * 0xBF58476D1CE4E5B9
	return int((h ^ h>>31) * 0x94D049BB133111EB >> (s.shift & 63))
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
		s.Add(ids[r.Path], r.Caller, r.Flows, r.First, r.Last)
	}
}

// AddHops collapses sorted hops of window w, and adds those that have flows and match
// the filter.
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
		s.addRun(w, hops, direct, filter, edges|relays)
		return
	}
	s.addRun(w, hops, direct, filter, relays)
	s.addRun(w, hops, followed, filter, edges)
}

// A roleSet has a bit for each role that a caller may have.
type roleSet uint8

const (
	edges  roleSet = 1 << hop.Plain
	relays roleSet = 1<<hop.Proxy | 1<<hop.Gateway
)

// addRun adds the hops whose callers take the path.
func (s *Sum) addRun(w hop.Window, hops []hop.Row, path Path, filter Filter, callers roleSet) {
	if !filter.MatchesPath(path) {
		return
	}
	var id PathID
	interned := false
	for _, h := range hops {
		if callers>>h.Key.Caller().Role()&1 == 0 || h.Flows == 0 {
			continue
		}
		if !interned {
			id, interned = s.Intern(path), true
		}
		s.Add(id, h.Key.Caller(), h.Flows, w, w)
	}
}
