package outage

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Bad calls have ports, and good ones show only which ports have answered. Invariant: a port is an outage's or a victim's
// only if its own failures are beyond chance, so strays give it none, and neither do ports that are each used once.

// maxPorts bounds a victim's ports, as of a scan.
const maxPorts = 16

// failures are the bad calls at one port. Rejected ones were only meant for it, and so make no port dark.
type failures struct {
	_        struct{} `cbor:",toarray"`
	Port     uint16
	Rejected bool
	Bad      int64
}

// failingPorts returns, in order, those whose failures in some cells are so much evidence, even if all good calls were theirs.
func failingPorts(cells []cell, usual, evidence float64) []uint16 {
	var few [4]failures
	return portTally{bad: few[:0]}.plus(cells).failing(usual, evidence)
}

// A portTally has the failures of some cells, in which a port may come again, and their good calls.
type portTally struct {
	bad  []failures
	good int64
	// rejected says which of the failures it takes.
	rejected bool
}

func (t portTally) plus(cells []cell) portTally {
	for i := range cells {
		c := &cells[i]
		t.good += c.Calls - c.Bad + c.Elsewhere
		for _, f := range c.Ports {
			if f.Rejected != t.rejected {
				continue
			}
			if n := len(t.bad) - 1; n >= 0 && t.bad[n].Port == f.Port {
				t.bad[n].Bad += f.Bad
			} else {
				t.bad = append(t.bad, f)
			}
		}
	}
	return t
}

func (t portTally) failing(usual, evidence float64) (ports []uint16) {
	slices.SortFunc(t.bad, func(f, g failures) int { return cmp.Compare(f.Port, g.Port) })
	var n int64
	for i, f := range t.bad {
		if n += f.Bad; i+1 < len(t.bad) && t.bad[i+1].Port == f.Port {
			continue
		}
		if excess(Count{t.good + n, n}, usual) >= evidence {
			ports = append(ports, f.Port)
		}
		n = 0
	}
	return ports
}

// ports returns those at which a member has failed beyond chance, or any at which it has failed if there are none.
func (p *path) ports() []uint16 {
	ports := p.Ports
	if len(ports) == 0 {
		ports = failingPorts(p.Cells, p.usual(), 0)
	}
	return ports[:min(len(ports), maxPorts)]
}

// rejectedPorts is ports for the calls that were rejected in front of the service, of the latest stretch that had any.
func (p *path) rejectedPorts() []uint16 {
	if len(p.RecentPorts)+len(p.RejectedPorts) > 0 || p.RejectedAt == "" {
		return p.RejectedPorts
	}
	return portTally{rejected: true}.plus(p.Cells).failing(p.usual(), 0)
}

// notePorts follows a window with bad calls.
func (j *judging) notePorts(o *open, members []*path) {
	var all portTally
	var gaveUp bool
	// withEarlier adds the ports that a victim has given up on. One that answers is kept for as long as an outage with no calls lasts.
	withEarlier := func(ports, earlier []uint16) []uint16 {
		for _, port := range earlier {
			answers := slices.Contains(j.w.OpenPorts, port) && !isIn(ports, port)
			if gaveUp = gaveUp || answers; len(ports) < maxPorts && (!answers || j.w.At < cmp.Or(o.GaveUp, j.w.At)+hour) {
				ports = inserted(ports, port)
			}
		}
		return ports
	}
	for _, p := range members {
		cells := from(p.Cells, o.Stretch[0].At)
		ports, rejected := failingPorts(cells, p.usual(), strong), portTally{rejected: true}.plus(cells).failing(p.usual(), strong)
		if len(ports)+len(rejected) > 0 {
			if !slices.ContainsFunc(cells, func(c cell) bool { return c.Bad < c.Calls+c.Elsewhere }) { // It keeps its weight, so a port that it has given up on is no better.
				ports, rejected = withEarlier(ports, p.RecentPorts), withEarlier(rejected, p.RejectedPorts)
			}
			p.RecentPorts, p.RejectedPorts = head(ports, maxPorts), head(rejected, maxPorts)
			p.Ports = inserted(p.Ports, p.RecentPorts...)
		}
		all = all.plus(cells)
	}
	for _, port := range all.failing(o.Usual, strong) {
		if o.Kind == FailedFlows && !isIn(j.presumed, port) {
			o.Ports = inserted(o.Ports, port)
		}
	}
	if o.Dark = j.isDark(o); gaveUp {
		o.GaveUp = cmp.Or(o.GaveUp, j.w.At)
	}
}

// isDark reports whether no call of this window got through to the ports at which an outage fails. Good calls then say nothing of it.
func (j *judging) isDark(o *open) bool { return len(o.Ports) > 0 && !shares(j.w.OpenPorts, o.Ports) }

// failsInTheDark reports whether a member fails, by now or in a new cell, where no call of this window got through. Its good calls are then at other ports.
func (j *judging) failsInTheDark(p *path, c cell) bool {
	o := j.outage(p.Outage)
	return j.isRejectedAsUnready(p) || j.isDark(o) && shares(slices.Concat(p.ports(), failingPorts([]cell{c}, p.usual(), 0)), o.Ports)
}

// pagesInTheDark reports whether the members that nobody was served beside, at their ports, keep an outage's page. Other members' good calls then end nothing.
// They do if they had most of its calls, or would page by themselves and still try. A lesser one that has stopped may be a job that has ended.
func (j *judging) pagesInTheDark(o *open, members []*path) bool {
	var dark int64
	var tries bool
	for i := 0; j.kind == FailedFlows && o.Grave && i < len(members); i++ {
		p := members[i]
		isDark := j.isRejectedAsUnready(p) || shares(p.RecentPorts, o.Ports) && !shares(j.w.OpenPorts, p.RecentPorts)
		if c, _ := p.now(j.w.At); isDark && c.Bad == c.Calls {
			dark, tries = dark+p.Recent.Bad, tries || p.Last+together >= j.w.At
		}
	}
	return dark > 0 && (2*dark >= o.Recent || tries && Count{o.Recent, dark}.share() >= criticalShare)
}

// isRejectedAsUnready reports whether a virtual IP rejects a member's calls for want of a ready workload, and no flow of this window got through to their ports.
// Those may be only the ones that were dialled, so by themselves they prove nothing.
func (j *judging) isRejectedAsUnready(p *path) bool {
	return j.w.Unready && j.isRejectedForDarkPorts([]*path{p})
}

// A rhythm has the windows in which a path has got through: the first, the last, and how many.
type rhythm struct {
	_           struct{} `cbor:",toarray"`
	First, Last hop.Window
	Windows     int
}

// silence returns the evidence that a path with some rows in a window no longer gets through.
func (r rhythm) silence(rows []Row, w *Window) float64 {
	if r.Windows == 0 || w.Partial || slices.ContainsFunc(rows, func(r Row) bool { return r.Bad < r.Calls }) {
		return 0
	}
	all := float64(r.Last - r.First + 1)
	return float64(w.At-r.Last) * math.Log((all+2)/(all+1-float64(r.Windows)))
}

// presumedOpen returns the ports of a known caller's failures that only seem closed. The service's calls have moved there, or the
// caller's have, or history from before 0.6.0 has no ports: it has had good calls but at no known port, or the path was already failing at none.
// So does the port of a flood of failures at a service that is not ready, and has yet to answer at any.
func (s *State) presumedOpen(w *Window) (ports []uint16) {
	l, moved := &s.Lanes[FailedFlows], sync.OnceValue(w.portOfMostCalls)
	for rows := range byPath(w.Flows.Rows) {
		for i := range rows {
			r := &rows[i]
			if r.Bad == 0 || r.Port == 0 || isIn(s.OpenPorts, r.Port) {
				continue
			}
			var isOpen bool
			switch p := find(l.Paths, r.Path); {
			case p == nil || l.Total.Bad >= l.Total.Calls:
				isOpen = w.Unready && len(s.OpenPorts) == 0 && !r.Released && r.Port == moved()
			case r.Released: // The address may have been a virtual IP, with ports of its own.
				isOpen = r.Port != scanned && (!w.isOpen(r) || w.NoAddress) && p.Through.silence(rows, w) >= strong
			default:
				isOpen = len(s.OpenPorts) == 0 || p.Hurt != nil && len(p.ports()) == 0 || r.Port == moved() ||
					p.Through.silence(rows, w) >= strong && r.Port != scanned && find(s.Lanes[ClosedPort].Paths, r.Path).beganAfter(p.Through.Last, r.Port)
			}
			if isOpen {
				ports = append(ports, r.Port)
			}
		}
	}
	return ports
}

// beganAfter reports whether a path, which may be nil, has failed at a port, and at none before a window.
func (p *path) beganAfter(w hop.Window, port uint16) bool {
	return p != nil && len(p.Cells) > 0 && p.Cells[0].At >= w && (p.Hurt == nil || p.Hurt.Since >= w) && isIn(p.ports(), port)
}

// scanned stands for the ports of a scan.
const scanned = math.MaxUint16

// portOfMostCalls returns the port at which nearly all of a window's flows failed, or 0. No stale scrape has so many.
func (w *Window) portOfMostCalls() uint16 {
	bad, calls := map[uint16]int64{}, int64(0)
	for i := range w.Flows.Rows {
		r := &w.Flows.Rows[i]
		bad[r.Port], calls = bad[r.Port]+r.Bad, calls+r.Calls
	}
	for port, n := range bad {
		if n >= fewCalls && (Count{calls, n}).share() >= maxLevel && port != scanned {
			return port
		}
	}
	return 0
}

func isIn(ports []uint16, port uint16) bool {
	_, found := slices.BinarySearch(ports, port)
	return found
}

// shares reports whether a sorted set has any of some ports.
func shares(ports, set []uint16) bool {
	return slices.ContainsFunc(ports, func(port uint16) bool { return isIn(set, port) })
}

// inserted returns a sorted set with more ports. It never writes to the set.
func inserted(set []uint16, ports ...uint16) []uint16 {
	for _, port := range ports {
		if i, found := slices.BinarySearch(set, port); !found {
			set = slices.Insert(slices.Clip(set), i, port)
		}
	}
	return set
}

// AtClosedPorts returns the paths that fail at ports which have never answered.
func (p *Packer) AtClosedPorts(of *Packed) (victims []Victim) {
	if of.Live == nil || len(of.Live.Open[ClosedPort]) == 0 {
		return nil
	}
	s := p.Unpack(of)
	for _, p := range s.Lanes[ClosedPort].Paths {
		if p.Hurt != nil {
			victims = append(victims, Victim{Path: p.Path, Since: p.Hurt.Since, Ports: p.ports()})
		}
	}
	return victims
}

// LastThrough returns the latest window in which a path got through, or 0 if none has or the port has never answered.
func (s *State) LastThrough(by Path, port uint16) hop.Window {
	if p := find(s.Lanes[FailedFlows].Paths, by); p != nil && isIn(s.OpenPorts, port) {
		return p.Through.Last
	}
	return 0
}
