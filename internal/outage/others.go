package outage

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Others is the caller that stands for those of a service which are too many to judge apart. No service has that name.
const Others = "(others)"

// goesOnInSum reports whether an outage's victims were failing about when some trouble began, and may be in this window's sum.
func (j *judging) goesOnInSum(o *open, began hop.Window) bool {
	_, summed := slices.BinarySearchFunc(j.signal.Rows, Others, func(r Row, caller string) int { return cmp.Compare(r.Caller, caller) })
	return summed && o.Last >= began-together
}

// NameOnly gives an outage a list with only so many of its victims, and its relays. One named Others has the sum of the rest.
func (o *Outage) NameOnly(n int) {
	var named []Victim
	rest := Victim{Path: Path{Caller: Others}, Since: hop.Forever.Window()}
	goesOn := false
	for i := range o.Victims {
		switch v := &o.Victims[i]; {
		case v.Caller != Others && (i < n || v.Relay && !v.Behind):
			named = append(named, *v)
		case !v.Behind && !v.isMachine(): // A relay has the former's calls, and the latter's never count.
			rest.Since, rest.Until, rest.LastBad, goesOn = min(rest.Since, v.Since), max(rest.Until, v.Until), max(rest.LastBad, v.LastBad), goesOn || v.Until == 0
			rest.Count, rest.Recent, rest.Ports = rest.plus(v.Count), rest.Recent.plus(v.Recent), head(inserted(rest.Ports, v.Ports...), maxPorts)
		}
	}
	if goesOn {
		rest.Until = 0
	}
	if o.Victims = named; rest.Bad > 0 {
		at, _ := slices.BinarySearchFunc(named, rest.Path, Victim.Compare)
		o.Victims = slices.Insert(named, at, rest)
	}
}

// countPaths counts those of all detectors.
func (s *State) countPaths() (n int) {
	for i := range s.Lanes {
		n += len(s.Lanes[i].Paths)
	}
	return n
}

// Halved returns the state with half of each detector's paths: it forgets those that have been idle for longest.
// No outage loses a member, so it reports whether too many are left.
func (s State) Halved() (_ State, full bool) {
	for kind := range s.Lanes {
		l := &s.Lanes[kind]
		free, surplus := l.members(0), len(l.Paths)/2
		slices.SortStableFunc(free, func(p, q *path) int { return cmp.Compare(p.Last, q.Last) })
		full, free = full || len(free) < surplus, free[:min(len(free), surplus)]
		if len(free) == 0 {
			continue
		}
		slices.SortFunc(free, func(p, q *path) int { return p.Compare(q.Path) })
		kept := make([]path, 0, len(l.Paths)-len(free))
		for i := range l.Paths {
			if len(free) > 0 && free[0] == &l.Paths[i] {
				free = free[1:]
			} else {
				kept = append(kept, l.Paths[i])
			}
		}
		l.Paths = kept
	}
	return s, full
}

// SumNewPaths gives to Others the calls of a window that are on none of the state's paths, so that judging it makes no other.
func (s *State) SumNewPaths(w *Window) {
	w.Flows.sumNewPaths(s.Lanes[FailedFlows].Paths, s.Lanes[ClosedPort].Paths)
	w.Refusals.sumNewPaths(s.Lanes[Refused].Paths)
	w.Errors.sumNewPaths(s.Lanes[Errors].Paths)
	w.Slow.sumNewPaths(s.Lanes[Slow].Paths)
}

func (s *Signal) sumNewPaths(known ...[]path) {
	type outcome struct {
		port                       uint16
		released, parked, declined bool
	}
	others, places := Path{Caller: Others}, map[outcome]int{}
	var sums []Row
	s.Rows = slices.DeleteFunc(s.Rows, func(r Row) bool {
		if r.Path != others && slices.ContainsFunc(known, func(paths []path) bool { return find(paths, r.Path) != nil }) {
			return false
		}
		own := outcome{r.Port, r.Released, r.Parked, r.Declined}
		i, has := places[own]
		if !has {
			i, places[own] = len(sums), len(sums)
			sums = append(sums, Row{Path: others, Port: r.Port, Released: r.Released, Parked: r.Parked, Declined: r.Declined})
		}
		sums[i].Count, sums[i].RejectedAt = sums[i].plus(r.Count), cmp.Or(sums[i].RejectedAt, r.RejectedAt)
		return true
	})
	at, _ := slices.BinarySearchFunc(s.Rows, others, Row.Compare)
	s.Rows = slices.Insert(s.Rows, at, sums...)
}
