package recompute

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

// lookBack is how long before a range a proxy's last hops are sought.
const lookBack = time.Hour

// A Share is some flows and their failed part.
type Share struct{ Failed, Flows int64 }

func (s Share) plus(t Share) Share { return Share{s.Failed + t.Failed, s.Flows + t.Flows} }
func (s Share) served() Share      { return Share{0, s.Flows - s.Failed} }
func (s Share) failing() bool      { return s.Failed > 0 && 100*s.Failed >= api.FailingPercent*s.Flows }

// Alarming reports whether so many recent flows have enough failures to be ongoing, unless those are chance.
func (s Share) Alarming() bool {
	return s.failing() && (s.Failed >= api.MinRecentFailed || 2*s.Failed > s.Flows)
}

// Shares has the Share of a range, and that of its last 30 s.
type Shares struct{ All, Recent Share }

func (s Shares) plus(t Shares) Shares { return Shares{s.All.plus(t.All), s.Recent.plus(t.Recent)} }
func (s Shares) listed() bool         { return s.All.failing() || s.Recent.Alarming() }
func (s Shares) served() Shares       { return Shares{s.All.served(), s.Recent.served()} }

// A Verdict is a row that every answer about its pair must list as failing.
type Verdict struct {
	Caller, Callee string
	// Uncertain means that a proxy on the way had several backends, a route changed within the window, or
	// the flows that were served may have been for another port.
	Relay, Uncertain bool
	// Targets has, in order, the services that the flows were meant for. It is empty if that is Callee.
	// Passes has the targets, and every front and middlebox on the failed flows' way to them.
	Targets, Passes []string
	// Row counts the failures at Callee, and the flows that were served. Sum, which is judged, also
	// has the failures elsewhere of the caller's flows for the same targets.
	Row, Sum Shares
	// MoreServed is how many other flows may count as served. A proxy took them to several ports of one front.
	MoreServed int64
	// PortUnknown means that the same is so of the failed flows. The pair's rows are then not recomputed.
	PortUnknown bool
}

// A meaning is the parties that a call was meant to pass, and then its target.
type meaning []party

// way returns what shows of it if the call gets through: the middleboxes and the target.
func (m meaning) way() string {
	var names []string
	for i, p := range m {
		if p.middlebox() || i == len(m)-1 {
			names = append(names, p.service)
		}
	}
	return fmt.Sprintf("%q", names)
}

// A flowSet is the flows of a pair that were meant to go the same ways.
type flowSet struct {
	Verdict
	ways    []string
	arrived bool
	// twins means that, in the window of its last failure, two of its front's ports led to one of its targets.
	twins bool
	// portless counts the flows that reached a front by no known port.
	portless     int64
	endsPortless bool
}

// Verdicts returns the failing rows of the windows [from, to). It follows only fronts that have that
// role, since it is the truth against which answers that lack a port are checked.
func (m *Map) Verdicts(from, to time.Time) (verdicts []Verdict) {
	sets, byCaller := m.flowSets(from, to), map[string][]*flowSet{}
	for _, s := range sets {
		byCaller[s.Caller] = append(byCaller[s.Caller], s)
	}
	for _, s := range sets {
		v := s.Verdict
		v.Sum = v.Row
		for _, other := range byCaller[s.Caller] {
			v.MoreServed += other.portless
			switch {
			case other == s || other.Relay != s.Relay:
			case s.arrived && other.arrived && other.Callee == s.Callee:
				v.Row, v.Sum = v.Row.plus(other.Row), v.Sum.plus(other.Row)
			case s.arrived:
			case slices.Equal(other.ways, s.ways):
				v.Row, v.Sum = v.Row.plus(other.Row.served()), v.Sum.plus(other.Row)
			case !slices.ContainsFunc(other.ways, func(way string) bool { return !slices.Contains(s.ways, way) }):
				v.Row, v.Sum = v.Row.plus(other.Row.served()), v.Sum.plus(other.Row.served())
			}
		}
		if s.arrived {
			v.Targets, v.Passes = nil, []string{v.Callee}
		}
		repeated := s.arrived && slices.ContainsFunc(verdicts, func(w Verdict) bool {
			return w.Targets == nil && w.Caller == v.Caller && w.Callee == v.Callee && w.Relay == v.Relay
		})
		undecided := s.twins && s.Row.listed() && !v.Sum.listed()
		v.Uncertain, v.PortUnknown = v.Uncertain || undecided, s.portless > 0 && !s.arrived
		if !repeated && v.Row.All.Failed > 0 && (undecided || v.PortUnknown || v.Sum.All.failing() || v.Sum.Recent.Alarming() && v.Row.Recent.Failed > 0) {
			verdicts = append(verdicts, v)
		}
	}
	return verdicts
}

func (m *Map) flowSets(from, to time.Time) (list []*flowSet) {
	m.LeasesComplete()
	sets, lastSent := map[string]*flowSet{}, map[string][]stop{}
	patterns, ports := m.patternsAndPorts()
	for start := from.Add(-lookBack); start.Before(to); start = start.Add(WindowLength) {
		hops := m.hops[start.Unix()]
		c := m.collapser(start, hops)
		c.patterns, c.ports = patterns, ports
		if maps.Copy(lastSent, c.sent); start.Before(from) {
			continue
		}
		for h, flows := range hops {
			s := c.flowSet(h, lastSent)
			key := fmt.Sprintf("%q %q %v %q", s.Caller, s.Callee, []bool{s.Relay, s.Uncertain}, s.ways)
			sum, share := cmp.Or(sets[key], s), Share{Flows: flows}
			if s.endsPortless {
				sum.portless += flows
			}
			if sets[key] = sum; h.failed {
				sum.twins = c.hasTwins(s)
				share.Failed, sum.Passes = flows, sortedSet(append(sum.Passes, s.Passes...))
			}
			if sum.Row.All = sum.Row.All.plus(share); to.Sub(start) <= api.RecentSpan {
				sum.Row.Recent = sum.Row.Recent.plus(share)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(sets)) {
		list = append(list, sets[key])
	}
	return list
}

func (c collapser) hasTwins(s *flowSet) bool {
	ports := map[string]uint16{}
	for i := 0; i < len(c.ports) && !s.arrived; i++ {
		for _, to := range c.nextStops(stop{party{s.Callee, api.RoleFront}, c.ports[i]}, nil, new(bool)) {
			if other, has := ports[to.service]; has && other != c.ports[i] && slices.Contains(s.Targets, to.service) {
				return true
			}
			ports[to.service] = c.ports[i]
		}
	}
	return false
}

func sortedSet(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// flowSet returns that of a hop, with no counts.
func (c collapser) flowSet(h wireHop, lastSent map[string][]stop) *flowSet {
	end, before := stop{h.callee, h.port}, meaning{}
	if !h.caller.middlebox() {
		var edge Edge
		edge, end = c.followToEnd(h)
		for _, name := range edge.Via.Names() {
			before = append(before, party{name, api.RoleGateway})
		}
	}
	s := &flowSet{Verdict: Verdict{Caller: h.caller.service, Callee: end.service, Relay: h.caller.middlebox()}}
	meanings := c.meanings(end, nil, lastSent, &s.Uncertain)
	if len(meanings) == 0 {
		meanings = []meaning{{end.party}}
	}
	for _, onward := range meanings {
		whole := slices.Concat(before, onward)
		s.ways, s.Targets = append(s.ways, whole.way()), append(s.Targets, whole[len(whole)-1].service)
		s.endsPortless = s.endsPortless || isPortless(whole, lastSent)
		s.arrived = len(onward) == 1 || end.role == api.RoleGateway // A gateway's failures are its own.
		for i := 0; h.failed && i < len(whole); i++ {
			s.Passes = append(s.Passes, whole[i].service)
		}
	}
	s.ways, s.Targets = sortedSet(s.ways), sortedSet(s.Targets)
	return s
}

// isPortless reports whether a meaning ends at a front that the proxy before it called on several ports.
func isPortless(m meaning, lastSent map[string][]stop) bool {
	ports := map[uint16]bool{}
	for _, sent := range lastSent[m[max(0, len(m)-2)].service] {
		if sent.party == (party{m[len(m)-1].service, api.RoleFront}) {
			ports[sent.port] = true
		}
	}
	return len(ports) > 1
}

// meanings returns those of a call to a stop. A loop has none. It sets uncertain if a proxy went several ways, or a route changed.
func (c collapser) meanings(at stop, passed []listener, lastSent map[string][]stop, uncertain *bool) (all []meaning) {
	here := listener{at.service, at.port}
	if slices.Contains(passed, here) {
		return nil
	}
	next := c.nextStops(at, lastSent, uncertain)
	if len(next) == 0 {
		return []meaning{{at.party}}
	}
	for _, to := range next {
		for _, onward := range c.meanings(to, append(slices.Clip(passed), here), lastSent, uncertain) {
			all = append(all, append(meaning{at.party}, onward...))
			*uncertain = *uncertain || at.middlebox() && len(next) > 1 && all[len(all)-1].way() != all[0].way()
		}
	}
	return all
}

func (c collapser) nextStops(at stop, lastSent map[string][]stop, uncertain *bool) (next []stop) {
	if at.middlebox() {
		if to, ok := c.routed(at); ok {
			return []stop{to}
		}
		for _, sent := range lastSent[at.service] {
			c.sent = map[string][]stop{at.service: slices.DeleteFunc(slices.Clone(lastSent[at.service]), func(s stop) bool { return s.service != sent.service })}
			if to, ok := c.proxied(at); ok && !slices.Contains(next, to) {
				next = append(next, to)
			}
		}
		return next
	}
	for _, from := range c.frontListeners(at) {
		backends, _ := c.backends(from)
		if len(backends) == 0 { // Those of a part of the window count.
			c.eachRouting(from, func(standing map[listener]bool, _ bool) { backends = slices.AppendSeq(backends, maps.Keys(standing)) })
			backends = slices.DeleteFunc(backends, func(b listener) bool { return b.service == "" })
			*uncertain = *uncertain || len(backends) > 0
		}
		for _, backend := range backends {
			if to := c.stopAt(backend); backend.service != at.service && !slices.Contains(next, to) {
				next = append(next, to)
			}
		}
	}
	return next
}

// frontListeners returns those whose routes are a stop's: its own, and those of the patterns that match it.
func (c collapser) frontListeners(at stop) []listener {
	if at.port == 0 || at.port == api.SharedPort || c.role(at.service) != api.RoleService {
		return nil
	}
	listeners := []listener{{at.service, at.port}}
	for _, pattern := range c.patterns {
		if pattern.MatchString(at.service) {
			listeners = append(listeners, listener{pattern.name, at.port})
		}
	}
	return listeners
}

// A pattern is a route's service that stands for others.
type pattern struct {
	name string
	*regexp.Regexp
}

// patternsAndPorts returns all that any route has.
func (m *Map) patternsAndPorts() (patterns []pattern, ports []uint16) {
	for _, from := range slices.AppendSeq(slices.Collect(maps.Keys(m.routes)), maps.Keys(m.routeClaims)) {
		if ports = append(ports, from.port); strings.Contains(from.service, api.Wildcard) {
			expression := strings.ReplaceAll(regexp.QuoteMeta(from.service), regexp.QuoteMeta(api.Wildcard), ".*")
			patterns = append(patterns, pattern{from.service, regexp.MustCompile("^" + expression + "$")})
		}
	}
	return patterns, slices.Compact(slices.Sorted(slices.Values(ports)))
}
