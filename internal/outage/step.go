package outage

import (
	"math"
	"slices"
	"sync"
)

// A State is what the judge remembers of one service. The zero State knows nothing. It is never changed, and the
// codec package can store it. Its size is bounded by the service's paths of the last day, and maxCells for each.
type State struct {
	// Lanes has one for each kind before Unrelayed, whose outages are in the lane of failed flows.
	Lanes [Unrelayed]lane
	// OpenPorts has, in order, every port at which a flow has been seen to succeed.
	OpenPorts []uint16
}

// Step returns the state after a window, and the outages that it shows to have ended. Windows must come in
// order. One with no calls may be left out while no outage goes on. Step keeps no part of w.
func Step(s State, w *Window) (State, []Outage) {
	for _, port := range w.OpenPorts {
		s.OpenPorts = inserted(s.OpenPorts, port)
	}
	for _, port := range s.presumedOpen(w) {
		s.OpenPorts = inserted(s.OpenPorts, port)
	}
	var ended []Outage
	for kind, signal := range w.signals() {
		if len(signal.Rows)+len(s.Lanes[kind].Paths) == 0 {
			continue
		}
		j := judging{lane: s.Lanes[kind], kind: Kind(kind), w: w, signal: signal, openPorts: s.OpenPorts, through: s.Lanes[Refused].Paths}
		j.run()
		s.Lanes[kind], ended = j.lane, append(ended, j.ended...)
	}
	return s, ended
}

// presumedOpen returns the ports of a known caller's failures that only seem closed. The service's calls have moved there, or history
// from before 0.6.0 has no ports: it has had good calls but at no known port, or the path was already failing at none.
func (s *State) presumedOpen(w *Window) (ports []uint16) {
	l, moved := &s.Lanes[FailedFlows], sync.OnceValue(w.portOfMostCalls)
	for i := 0; i < len(w.Flows.Rows) && l.Total.Bad < l.Total.Calls; i++ {
		r := &w.Flows.Rows[i]
		if r.Bad == 0 || r.Port == 0 || r.Released || isIn(s.OpenPorts, r.Port) {
			continue
		}
		at, known := slices.BinarySearchFunc(l.Paths, r.Path, func(p path, q Path) int { return p.Compare(q) })
		if known && (len(s.OpenPorts) == 0 || l.Paths[at].Hurt != nil && len(l.Paths[at].Ports) == 0 || r.Port == moved()) {
			ports = append(ports, r.Port)
		}
	}
	return ports
}

// portOfMostCalls returns the port at which nearly all of a window's flows failed, or 0. No stale scrape has so many.
func (w *Window) portOfMostCalls() uint16 {
	bad, calls := map[uint16]int64{}, int64(0)
	for i := range w.Flows.Rows {
		r := &w.Flows.Rows[i]
		bad[r.Port], calls = bad[r.Port]+r.Bad, calls+r.Calls
	}
	for port, n := range bad {
		if n >= fewCalls && (Count{calls, n}).share() >= maxLevel && port != math.MaxUint16 { // That one stands for a scan.
			return port
		}
	}
	return 0
}

// signals returns what each lane judges.
func (w *Window) signals() [Unrelayed]*Signal {
	return [...]*Signal{FailedFlows: &w.Flows, ClosedPort: &w.Flows, Refused: &w.Refusals, Errors: &w.Errors, Slow: &w.Slow}
}

// GoesOn reports whether any outage does.
func (s *State) GoesOn() bool {
	return slices.ContainsFunc(s.Lanes[:], func(l lane) bool { return len(l.Open) > 0 })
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

func isIn(ports []uint16, port uint16) bool {
	_, found := slices.BinarySearch(ports, port)
	return found
}

// inserted returns a sorted set with one more port. It never writes to the set.
func inserted(ports []uint16, port uint16) []uint16 {
	i, found := slices.BinarySearch(ports, port)
	if found {
		return ports
	}
	return slices.Insert(slices.Clip(ports), i, port)
}

// A lane judges one signal of one service.
type lane struct {
	// Paths are in order. Each is in one open outage, or else free.
	Paths []path
	// Open has the outages that go on, in the order in which they were found.
	Open   []open
	LastID int
	// Total has all calls so far whose outcome was seen.
	Total Count
	Pools [pools]pool
}

// judging is one step of a lane. It owns the slices Paths and Open, but nothing that their elements point to.
type judging struct {
	lane
	kind      Kind
	w         *Window
	signal    *Signal
	openPorts []uint16
	// through has the paths by which callers reach the service through middleboxes.
	through []path
	// before is Total before this window.
	before Count
	ended  []Outage
}

func (j *judging) run() {
	j.Open, j.before = slices.Clone(j.Open), j.Total
	j.countRows()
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
	}
	j.trimPaths()
}
