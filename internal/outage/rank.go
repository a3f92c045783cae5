package outage

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/digraph"
	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	// criticalShare of a service's calls must go wrong for a page.
	criticalShare = 0.05
	// An outage explains its victim's if that began from explainsBefore windows before it to explainsAfter windows after.
	explainsBefore, explainsAfter = 6, 90
	// Under fewCalls of other callers may all have come before an outage began within its first window.
	fewCalls = 20
)

// A Ranked is an outage, with what is worked out on asking.
type Ranked struct {
	Record
	// CountedBy is the region that has judged it, and Imported means that only an import shows it.
	CountedBy string
	Imported  bool
	// Role is that of its service.
	Role hop.Role
	// Onward has, for each RelayPort of a gateway, the stops that its routes lead by, from the gateway on.
	Onward map[uint16][]string
	// Root means that no other outage explains it. CausedBy has, in order, the services of those that do.
	Critical, Root bool
	CausedBy       []string
}

// Pages reports whether somebody should be woken. A fresh outage's cause may take
// a window longer to show, and one that is recovering may be only slower than its cause.
func (r *Ranked) Pages() bool {
	return r.Until == 0 && r.Critical && r.Root && !r.Fresh && !r.Recovering && !r.Imported
}

// Rank sets Critical, Root and CausedBy. Expected reports whether a victim's bad calls are known to be harmless.
func Rank(outages []Ranked, expected func(service string, v Victim) bool) {
	setCritical(outages, expected)
	all := make([]int, len(outages))
	for i := range all {
		all[i] = i
	}
	causes := findCauses(outages, expected)
	roots := digraph.Sinks(all, causes)
	for i := range outages {
		var services []string
		for _, cause := range causes[i] {
			services = append(services, outages[cause].Service)
		}
		slices.Sort(services)
		outages[i].Root, outages[i].CausedBy = roots[i], slices.Compact(services)
	}
}

// shares returns the parts of a service's calls that an outage made go wrong, and that don't count. They are its
// latest calls while the outage goes on, and afterwards all those of its time.
func (r *Ranked) shares(expected func(string, Victim) bool) (bad, exempt float64) {
	var counted, left Count
	calls := r.Recent
	if r.Until != 0 {
		calls = r.Calls
	}
	for _, v := range r.Victims {
		c := v.Recent
		switch {
		case r.Until == 0:
		case v.Behind && r.Kind == Unrelayed: // No relay counts these calls.
			c, calls = Count{v.Calls, v.Calls}, calls+v.Calls
		case !v.Behind:
			c = v.Count
		}
		if r.Excuse != NoExcuse || v.Served || expected(r.Service, v) || r.carriesOnlyExpected(v, expected) {
			left = left.plus(c)
		} else {
			counted = counted.plus(c)
		}
	}
	bad, all := float64(counted.Bad), float64(max(calls, counted.Bad, 1))
	if calls < stretchCalls { // A few calls must have the share beyond chance.
		bad = max(0, bad-2*math.Sqrt(bad*(1-bad/all)))
	}
	return bad / all, float64(left.Calls) / all
}

// carriesOnlyExpected reports whether a victim is a relay with callers behind it, whose failures are all expected.
func (r *Ranked) carriesOnlyExpected(relay Victim, expected func(string, Victim) bool) (only bool) {
	for i := 0; relay.Relay && !relay.Behind && i < len(r.Victims); i++ {
		if v := r.Victims[i]; v.Behind && v.lastVia() == relay.Caller {
			if v.Ports = relay.Ports; !expected(r.Service, v) {
				return false
			}
			only = true
		}
	}
	return only
}

func (p Path) lastVia() string { return p.Via[strings.LastIndexByte(p.Via, '\n')+1:] }

// setCritical adds up the outages of one signal of a service, since each has only some of its callers.
func setCritical(outages []Ranked, expected func(string, Victim) bool) {
	type key struct {
		service, region, countedBy string
		kind                       Kind
		until                      hop.Window
	}
	keyOf := func(r *Ranked) key {
		if r.Kind == Unrelayed {
			return key{r.Service, r.Region, r.CountedBy, FailedFlows, r.Until}
		}
		return key{r.Service, r.Region, r.CountedBy, r.Kind, r.Until}
	}
	own, bad, exempt := make([]float64, len(outages)), map[key]float64{}, map[key]float64{}
	for i := range outages {
		var left float64
		own[i], left = outages[i].shares(expected)
		bad[keyOf(&outages[i])] += own[i]
		exempt[keyOf(&outages[i])] += left
	}
	largest := map[key]float64{}
	for i := range outages {
		largest[keyOf(&outages[i])] = max(largest[keyOf(&outages[i])], own[i])
	}
	for i := range outages {
		k := keyOf(&outages[i])
		least := criticalShare * (1 - exempt[k])
		// A small standing outage does not become critical beside one that is so by itself.
		outages[i].Critical = k.kind != ClosedPort && own[i] > 0 && bad[k] >= least && (own[i] >= least || largest[k] < least)
	}
}

// findCauses returns, for each outage, those that explain it.
func findCauses(outages []Ranked, expected func(string, Victim) bool) map[int][]int {
	causes, byService := map[int][]int{}, map[string][]int{}
	for i := range outages {
		byService[outages[i].Service] = append(byService[outages[i].Service], i)
	}
	// ownFaults has, for each service that seems cut off, the outages of services that only it fails to reach.
	ownFaults := map[int][]int{}
	link := func(cause, effect int) {
		if outages[cause].mayExplain(&outages[effect]) {
			causes[effect] = append(causes[effect], cause)
		}
	}
	for i := range outages {
		o := &outages[i]
		for _, v := range o.Victims {
			for _, box := range outagesOf(byService, v.Via) {
				switch other := &outages[box]; {
				case o.Kind == Refused && o.Unready && other.Role == hop.Proxy, o.Kind == Errors && other.Kind == Errors:
					link(i, box) // A proxy refuses calls for a backend that is gone, and any middlebox returns its backend's errors.
				case o.Kind == Refused && v.entersBy(other.Service), o.Kind == Unrelayed && !o.Unready:
					link(box, i) // A service gets nothing from a middlebox that is down, and is not the cause of that.
				}
			}
			if o.Kind == Unrelayed && !o.Unready && !v.Behind {
				continue
			}
			for _, effect := range byService[v.Caller] {
				if outages[effect].isCutOffFrom(o) {
					ownFaults[effect] = append(ownFaults[effect], i)
				} else if lastsFor(v.Until, &outages[effect]) && !v.Served && !expected(o.Service, v) {
					link(i, effect)
				}
			}
		}
	}
	linkOwnFaults(outages, ownFaults, link)
	return causes
}

// linkOwnFaults makes a service that is cut off the cause of those outages. With one such callee both stay roots, since a dead service's exporter may still answer.
func linkOwnFaults(outages []Ranked, ownFaults map[int][]int, link func(cause, effect int)) {
	for _, cause := range slices.Sorted(maps.Keys(ownFaults)) {
		effects := ownFaults[cause]
		if slices.ContainsFunc(effects, func(i int) bool { return outages[i].Service != outages[effects[0]].Service }) {
			for _, effect := range effects {
				link(cause, effect)
			}
		}
	}
}

// mayExplain reports whether an outage is grave enough, and has the times, to be the cause of another.
func (r *Ranked) mayExplain(effect *Ranked) bool {
	follows := func(lag hop.Window) bool { return lag >= -explainsBefore && lag <= explainsAfter }
	return r.Critical && lastsFor(r.Until, effect) && !effect.Many && r.Service != effect.Service &&
		follows(max(effect.Since, effect.Worse)-max(r.Since, r.Worse))
}

// isCutOffFrom reports whether one program reaches nobody, most calls to it fail, and it alone fails to reach a callee.
func (r *Ranked) isCutOffFrom(callee *Ranked) bool {
	return r.Isolated && r.Kind == FailedFlows && r.Role == hop.Plain && !r.Many && 2*r.Bad > r.Calls && callee.hurtsOnly(r.Service)
}

// hurtsOnly reports whether all of an outage's victims are one caller's paths, and others have had good calls meanwhile.
func (r *Ranked) hurtsOnly(caller string) bool {
	others := r.Count
	for _, v := range r.Victims {
		if others = others.minus(v.Count); v.Caller != caller {
			return false
		}
	}
	return !r.Dark && others.Calls > 2*others.Bad && others.Calls >= fewCalls
}

// lastsFor reports whether something with that end went on for as long as an outage. One that has ended may have been slower to recover.
func lastsFor(until hop.Window, effect *Ranked) bool {
	return until == 0 || effect.Until != 0 && until > effect.Since && until+explainsBefore >= effect.Until
}

func outagesOf(byService map[string][]int, via string) (outages []int) {
	for middlebox := range strings.SplitSeq(via, "\n") {
		outages = append(outages, byService[middlebox]...)
	}
	return outages
}

// entersBy reports whether a middlebox is the first on a path.
func (p Path) entersBy(middlebox string) bool {
	first, _, _ := strings.Cut(p.Via, "\n")
	return first == middlebox
}
