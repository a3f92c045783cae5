package recompute

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A Share is some flows and their failed part.
type Share struct{ Failed, Flows int64 }

func (s Share) plus(t Share) Share { return Share{s.Failed + t.Failed, s.Flows + t.Flows} }
func (s Share) served() Share      { return Share{0, s.Flows - s.Failed} }

// Failing reports whether 5% of the flows failed.
func (s Share) Failing() bool { return s.Failed > 0 && 100*s.Failed >= api.FailingPercent*s.Flows }

// Alarming reports whether so many recent flows have enough failures to be ongoing, unless those are chance.
func (s Share) Alarming() bool {
	return s.Failing() && (s.Failed >= api.MinRecentFailed || 2*s.Failed > s.Flows)
}

// Shares has the Share of a range, and that of its last 30 s.
type Shares struct{ All, Recent Share }

func (s Shares) plus(t Shares) Shares { return Shares{s.All.plus(t.All), s.Recent.plus(t.Recent)} }
func (s Shares) listed() bool         { return s.All.Failing() || s.Recent.Alarming() }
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
	// Routes has each route of a relay into a gateway, if it has several and one HadOutage. Its rows then count some of those each.
	Routes []Shares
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
	ways []string
	// meant has the meanings of its failed flows, and lastFailed the last window with any.
	meant      []meaning
	lastFailed time.Time
	arrived    bool
	// twins means that, in the window of its last failure, two of its front's ports led to one of its targets.
	twins bool
	// guessed means that its last failures were at a proxy with several backends, and were followed by its hops.
	guessed bool
	// proxy is the one that its flows entered by a port with no route, if they were followed from there.
	proxy string
	// route has, for a relay into a gateway, the stops that gateways' routes lead it to.
	route string
}

// Verdicts returns the failing rows of the windows [from, to). It follows only fronts that have that
// role, since it is the truth against which answers that lack a port are checked.
func (m *Map) Verdicts(from, to time.Time) (verdicts []Verdict) {
	sets, byCaller := m.flowSets(from, to), map[string][]*flowSet{}
	for _, s := range sets {
		byCaller[s.Caller] = append(byCaller[s.Caller], s)
	}
	var rejections []flowSet
	for _, s := range sets {
		v := s.among(byCaller[s.Caller])
		repeated := s.arrived && slices.ContainsFunc(verdicts, func(w Verdict) bool {
			return w.Targets == nil && w.Caller == v.Caller && w.Callee == v.Callee && w.Relay == v.Relay
		})
		if v.Routes = routesOf(s, byCaller[s.Caller]); v.Routes != nil {
			if !repeated {
				verdicts = append(verdicts, v)
			}
			continue
		}
		undecided := s.twins && s.Row.listed() && !v.Sum.listed()
		v.Uncertain = v.Uncertain || undecided || s.arrived && s.guessed
		if !repeated && v.Row.All.Failed > 0 && (undecided || v.Sum.All.Failing() || v.Sum.Recent.Alarming() && v.Row.Recent.Failed > 0) {
			if s.arrived || v.Uncertain {
				verdicts = append(verdicts, v)
			} else {
				rejections = append(rejections, *s)
				rejections[len(rejections)-1].Verdict = v
			}
		}
	}
	return append(verdicts, byTarget(rejections)...)
}

// among returns a set's verdict, with the flows of its caller's other sets that count for it.
func (s *flowSet) among(others []*flowSet) Verdict {
	v := s.Verdict
	v.Sum, v.Uncertain = v.Row, v.Uncertain && !s.arrived
	for _, other := range others {
		switch {
		case other == s || other.Relay != s.Relay:
		case s.arrived && other.arrived && other.Callee == s.Callee:
			v.Row, v.Sum, v.Uncertain = v.Row.plus(other.Row), v.Sum.plus(other.Row), v.Uncertain || other.guessed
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
	return v
}

// routesOf returns the Routes of a set's verdict.
func routesOf(relay *flowSet, sets []*flowSet) (all []Shares) {
	routes := map[string]Shares{}
	for _, s := range sets {
		if s.route != "" && s.Callee == relay.Callee && relay.route != "" {
			routes[s.route] = routes[s.route].plus(s.Row)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(routes)) {
		all = append(all, routes[name])
	}
	if len(all) < 2 || !slices.ContainsFunc(all, Shares.HadOutage) {
		return nil
	}
	return all
}

// HadOutage reports whether the range, or its last 30 s, is failing beyond chance.
func (s Shares) HadOutage() bool { return s.All.beyondChance() || s.Recent.beyondChance() }

// Parts returns a verdict for each set of v's Routes that has all or none of those with no failure. Its own Routes are those that are left.
func (v Verdict) Parts() (parts []Verdict) {
	for set := 1; set < 1<<len(v.Routes); set++ {
		part, well := v, map[bool]bool{}
		part.Row, part.Routes = Shares{}, nil
		for i, route := range v.Routes {
			if route.All.Failed == 0 {
				well[set>>i&1 == 0] = true
			}
			if set>>i&1 == 0 {
				part.Routes = append(part.Routes, route)
			} else {
				part.Row = part.Row.plus(route)
			}
		}
		if part.Sum = part.Row; len(well) < 2 {
			parts = append(parts, part)
		}
	}
	return parts
}

// beyondChance reports whether flows are failing, by five standard deviations more than 2%.
func (s Share) beyondChance() bool {
	g := 0.0
	for share, n := range map[float64]int64{0.02: s.Failed, 0.98: s.Flows - s.Failed} {
		if n > 0 {
			g += 2 * float64(n) * math.Log(float64(n)/(share*float64(s.Flows)))
		}
	}
	return s.Failing() && g >= 25
}

// byTarget gives each way of a pair one verdict, with the failures of all the sets that have it, and the
// served flows of the last to fail, or the fewest if several were last. Ways that are in the same sets share theirs.
func byTarget(sets []flowSet) []Verdict {
	slices.SortStableFunc(sets, func(s, t flowSet) int {
		return cmp.Or(t.lastFailed.Compare(s.lastFailed), cmp.Compare(s.Row.All.served().Flows, t.Row.All.served().Flows))
	})
	verdicts := map[string]Verdict{}
	for _, s := range sets {
		for _, m := range s.meant {
			var having []int
			var v Verdict
			for i, t := range sets {
				if t.Caller != s.Caller || t.Callee != s.Callee || t.Relay != s.Relay || !slices.Contains(t.ways, m.way()) {
					continue
				}
				failed := Shares{Share{t.Row.All.Failed, t.Row.All.Failed}, Share{t.Row.Recent.Failed, t.Row.Recent.Failed}}
				if having = append(having, i); len(having) == 1 {
					v = t.Verdict
				} else {
					v.Row, v.Sum = v.Row.plus(failed), v.Sum.plus(failed)
				}
			}
			key := fmt.Sprint(having)
			v.Targets, v.Passes = sortedSet(append(verdicts[key].Targets, m[len(m)-1].service)), verdicts[key].Passes
			for _, p := range m {
				v.Passes = sortedSet(append(v.Passes, p.service))
			}
			verdicts[key] = v
		}
	}
	var list []Verdict
	for _, key := range slices.Sorted(maps.Keys(verdicts)) {
		list = append(list, verdicts[key])
	}
	return list
}

func (m *Map) flowSets(from, to time.Time) (list []*flowSet) {
	m.LeasesComplete()
	sets, backends := map[string]*flowSet{}, m.backendsBefore(to)
	patterns, ports := m.patternsAndPorts()
	pasts, byPort := map[string]*proxyPast{}, map[listener]Share{}
	for _, second := range slices.Sorted(maps.Keys(m.hops)) {
		start, hops := time.Unix(second, 0), m.hops[second]
		c := m.collapser(start, hops)
		c.patterns, c.ports, c.everSent, c.lastSent = patterns, ports, backends, c.noteSent(hops, pasts)
		if start.Before(from) || !start.Before(to) {
			continue
		}
		for h, flows := range hops {
			s := c.flowSet(h)
			key := fmt.Sprintf("%q %q %v %q %q", s.Caller, s.Callee, []bool{s.Relay, s.Uncertain}, s.ways, s.route)
			sum, share := cmp.Or(sets[key], s), Share{Flows: flows}
			if sets[key] = sum; h.failed {
				sum.twins, sum.guessed = c.hasTwins(s), s.guessed
				sum.meant, sum.lastFailed = append(sum.meant, s.meant...), start
				share.Failed, sum.Passes = flows, sortedSet(append(sum.Passes, s.Passes...))
			}
			byPort[listener{h.callee.service, h.port}] = byPort[listener{h.callee.service, h.port}].plus(share)
			if sum.Row.All = sum.Row.All.plus(share); to.Sub(start) <= api.RecentSpan {
				sum.Row.Recent = sum.Row.Recent.plus(share)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(sets)) {
		s, failing := sets[key], map[bool]int64{}
		for port, share := range byPort {
			if port.service == s.proxy {
				failing[share.Failing()] += share.Flows
			}
		}
		// The ports that fail may be the proxy's own.
		s.guessed = s.guessed || 0 < failing[true] && failing[true] < failing[false] && s.Row.All.Failing() && s.Row.All.Failed >= api.MinRecentFailed
		list = append(list, s)
	}
	return list
}

// A proxyPast has the last window in which a proxy sent to each stop, took all of some caller's flows at each port, and refused any there.
// Port 0 stands for all together.
type proxyPast struct {
	stops            []stop
	sent             map[stop]time.Time
	carried, refused map[uint16]time.Time
	// streak counts the windows in a row in which it also relayed, of those that a port took.
	streak map[uint16]int
	// taken counts each port's good flows, and windows has those in which it took all of some caller's.
	taken   map[uint16]int64
	windows map[uint16][]time.Time
}

func (p *proxyPast) since(now time.Time) time.Time {
	all, steady, rates := []time.Time{p.carried[0]}, []time.Time{}, map[uint16]float64{}
	for port, last := range p.carried {
		if now.Sub(p.refused[port]) < 32*WindowLength && last.Before(p.refused[port]) {
			if all = append(all, last); p.streak[port] >= 5 {
				rates[port] = float64(p.taken[port]) / float64(len(p.windows[port]))
			}
		}
	}
	for port, rate := range rates {
		if 3*rate >= slices.Max(slices.Collect(maps.Values(rates))) {
			steady = append(steady, p.carried[port])
		}
	}
	if len(steady) > 0 {
		all = append(all[:1], slices.MaxFunc(steady, time.Time.Compare))
	}
	return slices.MinFunc(all, time.Time.Compare)
}

// took notes that a port took all of a caller's flows in a window.
func (p *proxyPast) took(port uint16, start time.Time, relayed bool) {
	if p.windows[port] = slices.Compact(append(p.windows[port], start)); !relayed {
		p.streak[port] = 0
	} else if !p.carried[port].Equal(start) {
		p.carried[port], p.streak[port] = start, p.streak[port]+1
	}
}

// noteSent adds the window's hops to pasts. It returns where each proxy has sent to since it last carried a caller's
// flows, and since any port did that has only refused after that, up to the last 32 windows.
func (c collapser) noteSent(hops map[wireHop]int64, pasts map[string]*proxyPast) map[string][]stop {
	of := func(proxy string) *proxyPast {
		if pasts[proxy] == nil {
			pasts[proxy] = &proxyPast{nil, map[stop]time.Time{}, map[uint16]time.Time{}, map[uint16]time.Time{}, map[uint16]int{}, map[uint16]int64{}, map[uint16][]time.Time{}}
		}
		return pasts[proxy]
	}
	refused := map[wireHop]bool{}
	for h, flows := range hops {
		if h.kind == counted && !h.failed {
			of(h.callee.service).taken[h.port] += flows
		}
		for _, port := range []uint16{0, h.port} {
			if call := (wireHop{caller: h.caller, callee: h.callee, port: port}); h.kind == counted {
				refused[call] = refused[call] || h.failed
			}
		}
	}
	for call, some := range refused {
		if some && call.port != 0 {
			of(call.callee.service).refused[call.port] = c.start
		} else if !some {
			of(call.callee.service).took(call.port, c.start, len(c.sent[call.callee.service]) > 0)
		}
	}
	for proxy, sent := range c.sent {
		for _, to := range sent {
			if p := of(proxy); p.sent[to].IsZero() {
				p.stops = append(p.stops, to)
			}
			of(proxy).sent[to] = c.start
		}
	}
	lastSent := map[string][]stop{}
	for proxy, p := range pasts {
		since := p.since(c.start)
		lastSent[proxy] = slices.DeleteFunc(slices.Clone(p.stops), func(to stop) bool { return p.sent[to].Before(since) })
	}
	return lastSent
}

// backendsBefore returns, for each proxy, every stop that it relayed to before a time.
func (m *Map) backendsBefore(end time.Time) map[string][]stop {
	all := map[string][]stop{}
	for start, hops := range m.hops {
		for proxy, sent := range m.collapser(time.Unix(start, 0), hops).sent {
			for _, to := range sent {
				if start < end.Unix() && !slices.Contains(all[proxy], to) {
					all[proxy] = append(all[proxy], to)
				}
			}
		}
	}
	return all
}

func (c collapser) hasTwins(s *flowSet) bool {
	ports := map[string]uint16{}
	for i := 0; i < len(c.ports) && !s.arrived; i++ {
		for _, to := range c.nextStops(stop{party{s.Callee, api.RoleFront}, c.ports[i]}, new(bool)) {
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
func (c collapser) flowSet(h wireHop) *flowSet {
	end, before := stop{h.callee, h.port}, meaning{}
	if !h.caller.middlebox() {
		var edge Edge
		edge, end = c.followToEnd(h)
		for _, name := range edge.Via.Names() {
			before = append(before, party{name, api.RoleGateway})
		}
	}
	s := &flowSet{Verdict: Verdict{Caller: h.caller.service, Callee: end.service, Relay: h.caller.middlebox()}}
	for at, routed := end, s.Relay && end.role == api.RoleGateway; routed; {
		if s.route += fmt.Sprintf("%q", at.service); at.role != api.RoleGateway || strings.Count(s.route, `"`) > 100 { // A loop ends too.
			break
		}
		at, routed = c.routed(at)
	}
	var last party
	if len(before) > 0 {
		_, routed := c.routed(stop{h.callee, h.port})
		sent := c.lastSent[h.callee.service]
		if !routed {
			s.proxy = h.callee.service
		}
		last, s.guessed = before[len(before)-1], h.failed && !routed && slices.ContainsFunc(sent, func(to stop) bool { return to.service != sent[0].service })
	}
	stops := c.portsUsed(last, end)
	if len(stops) > 1 {
		c.sent = nil
	}
	meanings := c.meaningsOfAny(stops, nil, &s.Uncertain)
	if len(meanings) == 0 {
		meanings = []meaning{{end.party}}
	}
	for _, onward := range meanings {
		whole := slices.Concat(before, onward)
		s.ways, s.Targets = append(s.ways, whole.way()), append(s.Targets, whole[len(whole)-1].service)
		s.arrived = !slices.ContainsFunc(meanings, func(m meaning) bool { return len(m) > 1 }) || end.role == api.RoleGateway // A gateway's failures are its own.
		if h.failed {
			s.meant = append(s.meant, whole)
		}
		for i := 0; h.failed && i < len(whole); i++ {
			s.Passes = append(s.Passes, whole[i].service)
		}
	}
	s.ways, s.Targets = sortedSet(s.ways), sortedSet(s.Targets)
	return s
}

// portsUsed returns a stop or, if it is a front that a proxy called on several ports, each that the proxy has ever called.
func (c collapser) portsUsed(proxy party, at stop) []stop {
	used := slices.DeleteFunc(slices.Clone(c.everSent[proxy.service]), func(to stop) bool { return to.party != at.party })
	if at.port != 0 || at.role != api.RoleFront || len(used) == 0 {
		return []stop{at}
	}
	return used
}

// meaningsOfAny returns those of a call to one of some stops. It sets uncertain if they go several ways.
func (c collapser) meaningsOfAny(stops []stop, passed []listener, uncertain *bool) (all []meaning) {
	for _, to := range stops {
		all = append(all, c.meanings(to, passed, uncertain)...)
	}
	*uncertain = *uncertain || len(stops) > 1 && slices.ContainsFunc(all, func(m meaning) bool { return m.way() != all[0].way() })
	return all
}

// meanings returns those of a call to a stop. A loop has none. It sets uncertain if a proxy went several ways, or a route changed.
func (c collapser) meanings(at stop, passed []listener, uncertain *bool) (all []meaning) {
	here := listener{at.service, at.port}
	if slices.Contains(passed, here) {
		return nil
	}
	partial := false
	next, passed := c.nextStops(at, &partial), append(slices.Clip(passed), here)
	if *uncertain = *uncertain || partial; len(next) == 0 {
		return []meaning{{at.party}}
	}
	// A window's hops count only as far as it shows one way.
	_, routed := c.routed(at)
	if _, proxied := c.proxied(at); len(next) > 1 || partial || at.middlebox() && !routed && !proxied {
		c.sent = nil
	}
	if at.middlebox() {
		all = c.meaningsOfAny(next, passed, uncertain)
	}
	for i := 0; i < len(next) && !at.middlebox(); i++ {
		all = append(all, c.meanings(next[i], passed, uncertain)...)
	}
	for i := range all {
		all[i] = append(meaning{at.party}, all[i]...)
	}
	return all
}

func (c collapser) nextStops(at stop, uncertain *bool) (next []stop) {
	if at.middlebox() {
		if to, ok := c.routed(at); ok {
			return []stop{to}
		}
		if to, ok := c.proxied(at); ok {
			return c.portsUsed(at.party, to)
		}
		if sent := c.lastSent[at.service]; len(sent) > 0 {
			return sent
		}
		return c.everSent[at.service]
	}
	for _, from := range c.frontListeners(at) {
		backends, _ := c.backends(from)
		foreign := func(b listener) bool {
			_, all := c.lackedBy(at.service, from, b)
			return all
		}
		backends = slices.DeleteFunc(backends, foreign)
		c.eachRouting(from, func(standing map[listener]bool, _ bool) { // Any of them may be gone beside a removal.
			*uncertain = *uncertain || standing[listener{}] && len(backends) > 0
		})
		if len(backends) == 0 { // Those of a part of the window count.
			c.eachRouting(from, func(standing map[listener]bool, _ bool) { backends = slices.AppendSeq(backends, maps.Keys(standing)) })
			backends = slices.DeleteFunc(backends, func(b listener) bool { return b.service == "" || foreign(b) })
			*uncertain = *uncertain || len(backends) > 0
		}
		for _, backend := range backends {
			some, _ := c.lackedBy(at.service, from, backend)
			*uncertain = *uncertain || some
			if to := c.stopAt(backend); backend.service != at.service && !slices.Contains(next, to) {
				next = append(next, to)
			}
		}
	}
	return next
}

// lackedBy reports whether a pattern's route to a backend is claimed in the window, but not by some or all of the sources that have said a service is their own.
func (c collapser) lackedBy(service string, pattern, backend listener) (some, all bool) {
	claimants := func(from, to listener) (sources []string) {
		window := span{c.start.UnixNano(), c.end.UnixNano()}
		for _, t := range append(c.routeClaims[from].instants(), window.from) {
			if !window.has(t) {
				continue
			}
			for _, r := range c.routeClaims[from].at(t) {
				if r.backend == to && r.possible.has(t) {
					sources = append(sources, r.source)
				}
			}
		}
		return sources
	}
	fleets, sources := claimants(listener{service, api.SharedPort}, listener{service, 0}), claimants(pattern, backend)
	claims := func(fleet string) bool { return slices.Contains(sources, fleet) }
	lacking := slices.DeleteFunc(slices.Clone(fleets), claims)
	some = pattern.service != service && len(sources) > 0 && len(lacking) > 0
	return some, some && len(lacking) == len(fleets)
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
