package outage

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A State is what the judge remembers of one service. The zero State knows nothing. It is never changed, and the
// codec package can store it. Its size is bounded by the service's paths of the last day, and maxCells for each.
type State struct {
	// Lanes has one for each kind before Unrelayed, whose outages are in the detector of failed flows.
	Lanes [Unrelayed]detector
	// OpenPorts has, in order, every port at which a flow has been seen to succeed, and those that are only Presumed to be open.
	OpenPorts, Presumed []uint16
}

// Step returns the state after a window, and the outages that it shows to have ended. Windows must come in
// order. One with no calls may be left out while no outage goes on. Step keeps no part of w.
func Step(s State, w *Window) (State, []Outage) {
	if s.OpenPorts = inserted(s.OpenPorts, w.OpenPorts...); shares(w.OpenPorts, s.Presumed) {
		s.Presumed = slices.DeleteFunc(slices.Clone(s.Presumed), func(port uint16) bool { return slices.Contains(w.OpenPorts, port) })
	}
	w = s.withStrangersAtClosedPorts(w)
	presumed := s.presumedOpen(w)
	s.OpenPorts, s.Presumed = inserted(s.OpenPorts, presumed...), inserted(s.Presumed, presumed...)
	var ended []Outage
	for kind, signal := range w.signals() {
		if len(signal.Rows)+len(s.Lanes[kind].Paths) == 0 {
			continue
		}
		j := judging{detector: s.Lanes[kind], kind: Kind(kind), w: w, signal: signal, openPorts: s.OpenPorts, presumed: s.Presumed, through: s.Lanes[Refused].Paths, logged: s.Lanes[Errors]}
		j.run()
		j.assertNoMilder(&s.Lanes[kind])
		s.Lanes[kind], ended = j.detector, append(ended, j.ended...)
	}
	return s, ended
}

// signals returns what each detector judges.
func (w *Window) signals() [Unrelayed]*Signal {
	return [...]*Signal{FailedFlows: &w.Flows, ClosedPort: &w.Flows, Refused: &w.Refusals, Errors: &w.Errors, Slow: &w.Slow}
}

// GoesOn reports whether any outage does.
func (s *State) GoesOn() bool {
	return slices.ContainsFunc(s.Lanes[:], func(l detector) bool { return len(l.Open) > 0 })
}

// HasOnlyFailed reports whether flows fail in an outage, and none has ever got through.
func (s *State) HasOnlyFailed() bool {
	l := &s.Lanes[FailedFlows]
	return len(l.Open) > 0 && l.Total.Bad == l.Total.Calls
}

// GoesOnAtReleased reports whether one does that has calls to addresses which the service last held.
func (l *Live) GoesOnAtReleased() bool {
	return slices.ContainsFunc(l.Open[FailedFlows], func(o open) bool { return o.Released })
}

// Withheld returns the first open window that may show an outage once it has settled and shown its callers to be no ghosts, or 0.
func (s *State) Withheld() (first hop.Window) {
	for i := range s.Lanes {
		if w := s.Lanes[i].Withheld; w != 0 && (first == 0 || w < first) {
			first = w
		}
	}
	return first
}

// Ongoing returns the outages that have not ended.
func (s State) Ongoing() (outages []Outage) {
	for i := range s.Lanes {
		l := &s.Lanes[i]
		for j := range l.Open {
			outages = append(outages, l.report(&l.Open[j]))
		}
	}
	return outages
}

// A detector judges one signal of one service.
type detector struct {
	// Paths are in order. Each is in one open outage, or else free.
	Paths []path
	// Open has the outages that go on, in the order in which they were found.
	Open   []open
	LastID int
	// Total has all calls so far whose outcome was seen, and Past those of each of the latest windows.
	Total Count
	Past  past
	Pools [pools]pool
	// Strangers bounds the evidence of an outage in the open windows' calls that have no path yet. Withheld is the one in which that became conclusive, or 0.
	Strangers float32    `cbor:",omitempty"`
	Withheld  hop.Window `cbor:",omitempty"`
	// spare, unless nil, is lent for the paths of the next step, and so is the room after each path's cells.
	spare []path
	// arena, unless nil, lends its steps their lists.
	arena *arena
}

// judging is one step of a detector. It owns the slices Paths and Open, but nothing that their elements point to.
type judging struct {
	detector
	kind                Kind
	w                   *Window
	signal              *Signal
	openPorts, presumed []uint16
	// through has the paths by which callers reach the service through middleboxes.
	through []path
	// logged has the service's requests before this window.
	logged detector
	// before is Total before this window.
	before Count
	// lent means that the detector had a spare.
	lent bool
	// lists is its arena, or the heap.
	lists *arena
	ended []Outage
}

func (j *judging) run() {
	j.Open, j.before, j.lists = slices.Clone(j.Open), j.Total, cmp.Or(j.arena, heap)
	if j.countRows(); j.Total != j.before {
		j.Past = j.Past.after(j.w.At-maxCells).plus(j.w.At, j.Total.minus(j.before), j.lists)
	}
	for i := range j.Open {
		j.follow(&j.Open[i])
	}
	j.Open = slices.DeleteFunc(j.Open, func(o open) bool { return o.Ending != Ongoing })
	j.findOnSum(allPaths)
	j.findOnSum(quietPaths)
	j.findOnPaths()
	j.findUnrelayed()
	for i := range j.Open {
		j.noteFacts(&j.Open[i])
		j.redate(&j.Open[i])
	}
	j.trimPaths()
	j.sumBygones()
}
