package outage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
)

const (
	// criticalShare of a service's calls must go wrong for a page.
	criticalShare = 0.05
	// An outage explains its victim's if that began from explainsBefore windows before it to explainsAfter windows after.
	explainsBefore, explainsAfter = 6, 90
	// HeldFor is how long after its end an outage pages at most, if no window settles.
	HeldFor = 5 * time.Minute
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
	// OrRoot has the services whose fault would have given the same calls. One page is sent, and it names them.
	OrRoot []string
	// MayBeRoot means that it is among those of an outage that explains it.
	MayBeRoot bool
	// Shared is set by Share.
	Shared Shared
}

// Rank sets Critical, Root, CausedBy, OrRoot and MayBeRoot. Expected reports whether a victim's bad calls are known to be harmless.
func Rank(outages []Ranked, expected func(service string, v Victim) bool) {
	setCritical(outages, expected)
	byService := map[string][]int{}
	for i := range outages {
		byService[outages[i].Service] = append(byService[outages[i].Service], i)
	}
	findSuspects(outages, byService, expected)
	causes := findCauses(outages, byService, expected)
	roots := findRoots(outages, causes)
	for i := range outages {
		var services []string
		for _, cause := range causes[i] {
			if s := outages[cause].Service; s != outages[i].Service { // Its own in another region is in the same incident.
				services = append(services, s)
			}
		}
		outages[i].MayBeRoot = !roots[i] && slices.ContainsFunc(causes[i], func(cause int) bool { return slices.Contains(outages[cause].OrRoot, outages[i].Service) })
		slices.Sort(services)
		outages[i].Root, outages[i].CausedBy = roots[i], slices.Compact(services)
	}
	assertPaged(outages, causes)
}

// shares returns the parts of a service's calls that an outage made go wrong, that don't count, and that its other victims made. They are its
// latest calls while the outage goes on, and afterwards all those of its time.
func (r *Ranked) shares(expected func(string, Victim) bool) (bad, exempt, victims float64) {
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
		if r.Excuse != NoExcuse || v.Served || r.isHarmless(v, expected) || r.carriesOnlyExpected(v, expected) {
			left = left.plus(c)
		} else {
			counted = counted.plus(c)
		}
	}
	all := Count{max(calls, counted.Bad, 1), counted.Bad}
	return all.pagingShare(r.Grave && left.Bad == 0), float64(left.Calls) / float64(all.Calls), min(1, float64(counted.Calls)/float64(all.Calls))
}

// pagingShare is the share that pages. A few calls must have it beyond chance, and an outage
// that is grave already must lack it beyond chance, so that a steady one's page does not come and go.
func (c Count) pagingShare(grave bool) float64 {
	bad := float64(c.Bad)
	if grave && bad > 0 && (c.share() >= criticalShare || favours(c, c.share(), criticalShare) < spared) {
		return max(c.share(), criticalShare)
	}
	if c.Calls < stretchCalls {
		bad = max(0, bad-2*math.Sqrt(bad*max(0, 1-c.share())))
	}
	return bad / float64(max(c.Calls, 1))
}

// isHarmless reports whether a victim's failures are expected, or may be a machine's checks of a new workload, which fail until that
// listens. No call that a middlebox has taken in is such a check.
func (r *Ranked) isHarmless(v Victim, expected func(string, Victim) bool) bool {
	return v.isMachine() || r.Kind == Refused && kubename.IsNode(v.Caller) || expected(r.Service, v)
}

// carriesOnlyExpected reports whether a victim is a relay with callers behind it, whose failures are all expected.
func (r *Ranked) carriesOnlyExpected(relay Victim, expected func(string, Victim) bool) (only bool) {
	for i := 0; relay.Relay && !relay.Behind && i < len(r.Victims); i++ {
		if v := r.Victims[i]; v.Behind && v.lastVia() == relay.Caller {
			if v.Ports = relay.Ports; !r.isHarmless(v, expected) {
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
	victims := make([]float64, len(outages))
	for i := range outages {
		var left float64
		own[i], left, victims[i] = outages[i].shares(expected)
		bad[keyOf(&outages[i])] += own[i]
		exempt[keyOf(&outages[i])] += left
	}
	largest := map[key]float64{}
	for i := range outages {
		largest[keyOf(&outages[i])] = max(largest[keyOf(&outages[i])], own[i])
	}
	for i := range outages {
		k := keyOf(&outages[i])
		// The exempt share may be that of an earlier stretch, and never has the calls of victims that count, nor of callers that were well all along.
		least := criticalShare * max(1-exempt[k], victims[i], 1-cmp.Or(outages[i].MostHit, 1))
		// A small standing outage does not become critical beside one that is so by itself.
		outages[i].Critical = k.kind != ClosedPort && own[i] > 0 && bad[k] >= least && (own[i] >= least || largest[k] < least)
	}
}

// findCauses returns, for each outage, those that explain it.
func findCauses(outages []Ranked, byService map[string][]int, expected func(string, Victim) bool) map[int][]int {
	causes := map[int][]int{}
	// ownFaults has, for each service that seems cut off, the outages of services that only it fails to reach.
	ownFaults := map[int][]int{}
	refusing := refusersOfReadyBackends(outages)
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
				case other.Role == hop.Proxy && o.isRefusedAsGone() && !other.refusesByItself(o, refusing), o.Kind == Errors && other.Kind == Errors:
					link(i, box) // A proxy refuses calls for a backend that is gone, and any middlebox returns its backend's errors.
				case other.Role == hop.Proxy && o.UnreadyNow: // Both are at fault.
				case o.Kind == Refused && v.entersBy(other.Service), o.Kind == Unrelayed && !o.Unready:
					link(box, i) // A service gets nothing from a middlebox that is down, and is not the cause of that.
				}
			}
			if o.Kind == Unrelayed && !o.Unready && !v.Behind {
				continue
			}
			for _, effect := range byService[v.Caller] {
				switch own := &outages[effect]; {
				case own.Region != v.Region: // It is a namesake's.
				case own.isCutOffFrom(o):
					ownFaults[effect] = append(ownFaults[effect], i)
				case own.refusesByItself(o, refusing):
				case own.follows(o) && v.failsDuring(own) && !v.Served && !o.isHarmless(v, expected):
					link(i, effect)
				}
			}
		}
	}
	linkOwnFaults(outages, ownFaults, link)
	linkLookups(outages, link)
	return causes
}

// isRefusedAsGone reports whether an outage's calls were refused for want of a ready workload, and not also for long while there was one.
func (r *Ranked) isRefusedAsGone() bool {
	return r.Kind == Refused && r.Unready && r.RefusedReady <= explainsBefore
}

// failsDuring reports whether a victim's calls went wrong in the time of an outage of its own. Calls that stopped before that explain no page.
func (v *Victim) failsDuring(own *Ranked) bool {
	stoppedEarlier := own.isFailing() && v.LastBad != 0 && v.LastBad < own.latestRise()-explainsBefore
	return lastsFor(v.Until, own) && !stoppedEarlier
}

// refusersOfReadyBackends returns, for each middlebox, the services whose calls it is refusing, though they have ready workloads and its relays to them don't fail.
func refusersOfReadyBackends(outages []Ranked) map[string][]string {
	refusing, failsBehind := map[string][]string{}, map[[2]string]bool{}
	for i := range outages {
		o := &outages[i]
		for n := 0; o.Kind == FailedFlows && o.Until == 0 && o.Critical && n < len(o.Victims); n++ {
			if v := &o.Victims[n]; v.Relay && v.Until == 0 {
				failsBehind[[2]string{v.Caller, o.Service}] = true
			}
		}
	}
	for i := range outages {
		o := &outages[i]
		for n := 0; o.Kind == Refused && o.Until == 0 && !o.isRefusedAsGone() && !o.UnreadyNow && n < len(o.Victims); n++ {
			if box, _, _ := strings.Cut(o.Victims[n].Via, "\n"); !failsBehind[[2]string{box, o.Service}] && !slices.Contains(refusing[box], o.Service) {
				refusing[box] = append(refusing[box], o.Service)
			}
		}
	}
	return refusing
}

// refusesByItself reports whether a middlebox's failed flows are not for want of a backend. A gateway takes calls in without one, and a proxy refuses only that one's.
func (r *Ranked) refusesByItself(backend *Ranked, refusing map[string][]string) bool {
	refusesOthers := r.Until == 0 && slices.ContainsFunc(refusing[r.Service], func(s string) bool { return s != backend.Service })
	return r.Kind == FailedFlows && (r.Role == hop.Gateway || refusesOthers)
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
	wasCritical := (effect.Until != 0 || effect.Recovering) && r.Kind != ClosedPort && r.Excuse == NoExcuse && r.wasGraveFor(effect)
	isOther := r.Service != effect.Service || r.Region != effect.Region
	pagedFirst := effect.isFailing() && effect.Began != 0 && r.Began > max(effect.Began, effect.latestRise())+explainsBefore
	return (r.Critical || wasCritical) && !pagedFirst && lastsFor(r.Until, effect) && !effect.Many && isOther && effect.follows(r)
}

// wasGraveFor reports whether an outage has had the share that pages since another began, however mild it has become.
func (r *Ranked) wasGraveFor(effect *Ranked) bool {
	return r.share() >= criticalShare || r.LastGrave >= effect.Since
}

// follows reports whether an outage's latest rise came with a cause's latest or its first grave one, so that a cause whose level shifts goes on explaining it.
func (r *Ranked) follows(cause *Ranked) bool {
	return slices.ContainsFunc([]hop.Window{cause.Began, cause.latestRise()}, func(rise hop.Window) bool {
		lag := r.latestRise() - rise
		return rise != 0 && lag >= -explainsBefore && lag <= explainsAfter
	})
}

func (o *Outage) latestRise() hop.Window { return max(o.Since, o.Worse) }

// findSuspects sets OrRoot. journal/outage-limits.md has the two histories of each case.
func findSuspects(outages []Ranked, byService map[string][]int, expected func(string, Victim) bool) {
	for i := range outages {
		o := &outages[i]
		for _, v := range o.Victims {
			if o.Kind == Errors && v.RejectedAt == "" { // Only the first middlebox has logged them.
				o.suspect(strings.Split(v.Via, "\n")[1:]...)
			}
			for _, n := range byService[v.Caller] {
				switch caller := &outages[n]; {
				case max(caller.Since-o.Since, o.Since-caller.Since) > together || o.isHarmless(v, expected):
				case o.Kind == ClosedPort: // It may be dead from its first call.
					caller.suspect(o.Service)
				case caller.isCutOffFrom(o): // What still answers may be only an exporter.
					caller.suspect(o.Service)
					o.suspect(v.Caller)
				case caller.mayBeCutOff() && caller.Since <= o.Since+1 && o.hasOneCaller(v.Caller):
					o.suspect(v.Caller)
				}
			}
		}
	}
}

func (r *Ranked) suspect(services ...string) {
	for _, s := range services {
		if s != r.Service && !slices.Contains(r.OrRoot, s) {
			r.OrRoot = with(r.OrRoot, s)
		}
	}
}

// mayBeCutOff reports whether one program reaches nobody, and most calls to it fail.
func (r *Ranked) mayBeCutOff() bool {
	return r.Isolated && r.Kind == FailedFlows && r.Role == hop.Plain && !r.Many && 2*r.Bad > r.Calls
}

func (r *Ranked) hasOneCaller(caller string) bool {
	return !slices.ContainsFunc(r.Victims, func(v Victim) bool { return v.Caller != caller })
}

// isCutOffFrom reports whether such a program alone fails to reach a callee, while others have had good calls.
func (r *Ranked) isCutOffFrom(callee *Ranked) bool {
	if !r.mayBeCutOff() || callee.Dark || !callee.hasOneCaller(r.Service) {
		return false
	}
	others := callee.Count
	for _, v := range callee.Victims {
		others = others.minus(v.Count)
	}
	return others.Calls > 2*others.Bad && others.Calls >= fewCalls
}

// lastsFor reports whether something with that end went on for as long as an outage. One that has ended, or is recovering, may have been slower to recover.
func lastsFor(until hop.Window, effect *Ranked) bool {
	return until == 0 || until > effect.Since && (effect.Recovering || effect.Until != 0 && until+explainsBefore >= effect.Until)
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
