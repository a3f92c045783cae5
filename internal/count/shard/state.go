package shard

import (
	"fmt"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/piece"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// progress is what a flow log's last applied step said.
type progress struct {
	Number                uint64
	AsOf, Settled, Closed hop.Time
	Moved                 uint64    // The number of its last move.
	Epoch                 hop.Epoch `cbor:",omitempty"`
	Caps                  hop.Caps  `cbor:",omitzero"`
}

// marks are a replica's own watermarks.
type marks struct {
	asOf           hop.Time
	settled, final hop.Window
	// Those two are as if nothing were parked. No record before unparked is, and the windows before resolved are
	// closed to all. See drafts.go.
	unparked, resolved hop.Window
	published          published
}

// A state is all that a snapshot replaces. Only the group's executor changes it, apart
// from marks, so that executor reads it without the lock.
type state struct {
	shard     int
	spills    *spillDir
	cache     *cache
	merger    merger
	rematcher rematcher
	stamp     uint64
	survey    targetSurvey
	// unfinished has the first pieces of large steps.
	unfinished piece.Joiner

	mu      sync.Mutex
	retired bool
	logs    []progress // By log number.
	moves   keptMoves
	// Live has the windows from catalog.Sealed on, so a few that are already final.
	live, late segments
	// Aside has the classes that are not on the main shelf.
	aside classes
	// Uncounted has the classes that are in no total of flows. Their segments have no evidence.
	// No window from loggedBefore on has rows of access logs, in a segment or in history, and none from
	// uncountedBefore on has witnesses or undirected flows. None from interruptedBefore on has replies that broke off.
	uncounted                     classes
	uncountedBefore, loggedBefore hop.Window
	interruptedBefore             hop.Window
	catalog                       *history.Catalog
	seen                          lastSeens
	marks                         marks
	resident                      int // The weight of all segments.
	loosened                      int // The segments made since packLocked last looked.
}

// marksLocked brings the watermarks up to date with view, which may be nil.
//
// The control log says how far every shard's leader has come. This replica may be
// behind that, or ahead of its copy of the control log, so it takes the lesser.
func (s *state) marksLocked(view *control.View) marks {
	var asOf, settled, final hop.Time
	var caps hop.Caps
	if view != nil && len(view.Active) > 0 {
		asOf, settled, final, caps = hop.Forever, view.SettledBefore, view.FinalBefore, view.Caps
		for n, active := range view.Active {
			if p := s.progress(uint16(n)); active {
				if p.Number == 0 && view.Slots != nil && !slices.Contains(view.Slots[:], uint16(n)) {
					p.AsOf = view.Clock // A new node's log takes no flows until it is given slots.
				}
				asOf, settled, final, caps = min(asOf, p.AsOf), min(settled, p.Settled), min(final, p.Closed), caps.And(p.Caps)
			}
		}
		// A shard that was added has nothing to wait for in the windows before its first.
		start := view.Layout.Start(s.shard).Start()
		settled, final = max(settled, min(start, view.SettledBefore)), max(final, min(start, view.FinalBefore))
	}
	s.marks.asOf = asOf
	s.marks.final = max(s.marks.final, s.catalog.Sealed, min(final, settled).Window())
	s.marks.settled = max(s.marks.settled, s.marks.final, settled.Window())
	s.publishLocked(caps.On(settled, final))
	return s.marks
}

func (s *state) currentMarks(view *control.View) marks {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.marksLocked(view)
}

func (s *state) progress(log uint16) progress {
	if int(log) < len(s.logs) {
		return s.logs[log]
	}
	return progress{}
}

// nearLocked reports whether the ids in all steps so far mean what they do in an epoch.
func (s *state) nearLocked(epoch hop.Epoch) bool {
	return !slices.ContainsFunc(s.logs, func(p progress) bool { return p.Number > 0 && !p.Epoch.Near(epoch) })
}

// advanceLocked notes that a step has been applied. A move comes with its undoing.
func (s *state) advanceLocked(step *hop.Step, undo *undoing) {
	for len(s.logs) <= int(step.Log) {
		s.logs = append(s.logs, progress{})
	}
	p := &s.logs[step.Log]
	*p = progress{step.Number, max(p.AsOf, step.AsOf), max(p.Settled, step.Settled), max(p.Closed, step.Closed), p.Moved, step.Epoch, step.Caps}
	if step.Move {
		s.moves.add(step, p.Moved, undo)
		p.Moved = step.Number
	}
}

// addLocked merges a change into a window.
func (s *state) addLocked(w hop.Window, c class, move bool, change counts) error {
	if c.Late && w < s.catalog.Start {
		return nil
	}
	if !c.Late && w < s.marks.final && (c.Shelf == hop.Main || w < s.marks.resolved) {
		panic(fmt.Sprintf("BUG: a step changes the window of %s, which is final", w.Start().UTC()))
	}
	return s.mergeLocked(w, c, move, change)
}

// mergeLocked is addLocked for any window.
func (s *state) mergeLocked(w hop.Window, c class, move bool, change counts) error {
	if c.Grade == hop.Interrupted {
		s.interruptedBefore = max(s.interruptedBefore, w+1)
	}
	if c.Kind.Logged() {
		s.loggedBefore = max(s.loggedBefore, w+1)
	} else if c.Kind != hop.Flow && !c.Kind.ByPort() {
		s.uncountedBefore = max(s.uncountedBefore, w+1)
	}
	list := s.segments(c)
	if list.spilled(w) {
		if err := s.uncrateLocked(list, list.search(w)); err != nil {
			return err
		}
	}
	at := list.search(w)
	switch {
	case at == len(*list) || (*list)[at].window != w:
		*list = slices.Insert(*list, at, newSegment(w))
		s.loosened++
	case (*list)[at].refs.Load() > 1:
		s.replaceLocked(&(*list)[at], (*list)[at].clone())
	}
	p := (*list)[at]
	s.stamp++
	p.stamp = s.stamp
	if !move {
		p.countStamp = s.stamp
	}
	s.resident -= p.weight()
	if !c.Late && c.Shelf == hop.Main && !move && at > 0 && (*list)[at-1].window == w-1 && (*list)[at-1].spillFile == nil && p.spilled == nil {
		p.follow(&(*list)[at-1].tally, len(change.rows), &s.merger)
	}
	err := p.add(change, &s.merger)
	s.resident += p.weight()
	s.rematchLocked(w, c, change.rows)
	return err
}

func (s *state) replaceLocked(place **segment, next *segment) {
	s.resident += next.weight() - (*place).weight()
	(*place).release()
	*place = next
}

// shrink spills segments until what is left in memory fits in limit rows.
func (s *state) shrink(limit int) error {
	for s.resident > limit {
		coldest := s.nextToSpill()
		p := *coldest
		next := p.successor()
		var err error
		if next.spilled, err = writeSpill(s.spills, p); err != nil {
			return err
		}
		s.mu.Lock()
		s.replaceLocked(coldest, next)
		s.mu.Unlock()
	}
	return nil
}

// nextToSpill returns the segment that changed longest ago, among those that take at least a
// quarter as much memory as any. Spilling writes a whole window, so it must free enough to
// be rare, even while every window gets a few changes with each step.
func (s *state) nextToSpill() (coldest **segment) {
	most := 0
	for _, list := range s.lists() {
		for _, p := range *list {
			most = max(most, p.weight())
		}
	}
	for _, list := range s.lists() {
		for i, p := range *list {
			if 4*p.weight() >= most && (coldest == nil || p.stamp < (*coldest).stamp) {
				coldest = &(*list)[i]
			}
		}
	}
	return coldest
}

// setCatalog replaces the catalog, and drops the segments that it has sealed or expired.
func (s *state) setCatalog(c *history.Catalog) {
	s.mu.Lock()
	s.catalog = c
	var dropped segments
	for class, list := range s.lists() {
		dropped = append(dropped, s.dropLocked(list, class.keptFrom(c))...)
	}
	s.uncounted = slices.DeleteFunc(s.uncounted, func(list classSegments) bool { return len(list.segments) == 0 })
	s.aside = slices.DeleteFunc(s.aside, func(list classSegments) bool { return len(list.segments) == 0 })
	s.mu.Unlock()
	dropped.release()
}

func (s *state) setSeen(seen lastSeens) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen = seen
}

// dropLocked takes out the segments before w, for the caller to release.
func (s *state) dropLocked(list *segments, w hop.Window) segments {
	n := list.search(w)
	dropped := slices.Clone((*list)[:n])
	for _, p := range dropped {
		s.resident -= p.weight()
	}
	if *list = slices.Delete(*list, 0, n); len(*list) > 0 && (*list)[0].window < w {
		s.replaceLocked(&(*list)[0], (*list)[0].clipped(w))
	}
	return dropped
}

// retire frees the segments once their readers are done, and refuses new readers.
func (s *state) retire() {
	s.mu.Lock()
	var dropped segments
	for _, list := range s.lists() {
		dropped, *list = append(dropped, *list...), nil
	}
	s.retired, s.resident = true, 0
	s.mu.Unlock()
	dropped.release()
}
