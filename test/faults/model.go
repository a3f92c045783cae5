package main

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// A model works out owners, hops and edges the slow way, straight from the rules.
type model struct {
	leases     map[place][]fact
	tenures    map[place][]tenure // Oldest first.
	claimed    map[place][]heldClaim
	virtualIPs map[string]bool
	lengths    []int // Of the prefixes, longest first.
	routes     []fact
	roles      map[string]string // No service of the fleet changes its role.
	// rangeless has the times in which a restore has left a range without an owner.
	rangeless map[place][]period
}

type hop struct {
	caller, callee string
	port           int
}

type edge struct {
	caller, callee, via string
	unresolved          bool
}

func newModel(verdicts map[statement]time.Time, claimed map[place][]heldClaim) *model {
	m := &model{
		leases: map[place][]fact{}, tenures: map[place][]tenure{},
		claimed: claimed, virtualIPs: map[string]bool{}, roles: map[string]string{},
	}
	for s, effective := range verdicts {
		if s.Kind == "route" {
			m.routes = append(m.routes, fact{s, effective})
			continue
		}
		m.leases[s.place] = append(m.leases[s.place], fact{s, effective})
		if s.Role == "proxy" || s.Role == "gateway" {
			m.roles[s.Service] = s.Role
		}
	}
	for at, facts := range m.leases {
		slices.SortFunc(facts, func(a, b fact) int { return cmp.Or(b.Time.Compare(a.Time), strings.Compare(a.Workload, b.Workload)) })
		m.lengths, m.tenures[at] = append(m.lengths, at.prefix.Bits()), tenuresOf(facts)
	}
	for at, all := range claimed {
		m.lengths = append(m.lengths, at.prefix.Bits())
		for _, h := range all {
			m.virtualIPs[h.Service] = h.Role == "front"
		}
	}
	slices.SortFunc(m.lengths, func(a, b int) int { return b - a })
	m.lengths = slices.Compact(m.lengths)
	return m
}

func (m *model) middlebox(service string) bool { return m.roles[service] != "" }

// latest gives those of the facts that pass keep and have the greatest time up to t.
func latest(facts []fact, t time.Time, keep func(*fact) bool) []fact {
	var found []fact
	for i := range facts {
		switch f := &facts[i]; {
		case !f.countsAt(t) || !keep(f):
		case len(found) == 0 || f.Time.After(found[0].Time):
			found = append(found[:0], *f)
		case f.Time.Equal(found[0].Time):
			found = append(found, *f)
		}
	}
	return found
}

// hop fails only for a flow that is invalid on purpose.
func (m *model) hop(from site, f flow) (hop, bool) {
	src, srcErr := netip.ParseAddrPort(f.Src)
	dst, dstErr := netip.ParseAddrPort(f.Dst)
	if srcErr != nil || dstErr != nil {
		return hop{}, false
	}
	var h hop
	h.caller, _ = m.owner(from.place(src.Addr().String()), f.Time)
	h.callee, _ = m.owner(from.place(dst.Addr().String()), f.Time)
	if m.middlebox(h.callee) || m.virtualIPs[h.callee] {
		h.port = int(dst.Port())
	}
	return h, true
}

// A target is a service and a port, or 0 if the port is not known.
type target struct {
	service string
	port    int
}

func (m *model) routeAt(from target, t time.Time) target {
	routes := latest(m.routes, t, func(f *fact) bool { return f.Service == from.service && f.Port == from.port })
	disagree := func(f fact) bool { return f.event != routes[0].event }
	if len(routes) == 0 || slices.ContainsFunc(routes, disagree) || routes[0].Backend == "" {
		return target{}
	}
	return target{routes[0].Backend, routes[0].BackendPort}
}

// next gives where a middlebox sent a window's flows, or no service if nothing shows it.
func (m *model) next(from target, window time.Time, hops map[hop]int) target {
	route := m.routeAt(from, window)
	for _, f := range m.routes {
		if at := later(f.Time, f.effective); windowOf(at).Equal(window) && m.routeAt(from, at) != route {
			route = target{}
			break
		}
	}
	if route.service != "" || m.roles[from.service] != "proxy" {
		return route
	}
	var only target
	for h := range hops {
		switch {
		case h.caller != from.service || h.callee == unattributed:
		case only.service == "":
			only = target{h.callee, h.port}
		case only.service != h.callee:
			return target{}
		default:
			only.port = 0
		}
	}
	return only
}

// collapse turns some of a window's hops into edges and relays, on the evidence of all. A hop is refused if all its flows failed. The fleet has no loops.
func (m *model) collapse(window time.Time, hops, all map[hop]int, refused func(hop) bool) (edges map[edge]int, relays map[hop]int) {
	edges, relays = map[edge]int{}, map[hop]int{}
	for h, n := range hops {
		if m.middlebox(h.caller) {
			relays[hop{caller: h.caller, callee: h.callee}] += n
			continue
		}
		at, via := target{h.callee, h.port}, []string(nil)
		for m.middlebox(at.service) && len(via) < 8 {
			evidence := all
			if len(via) == 0 && refused(h) { // Only a route says where calls were going that it never took.
				evidence = nil
			}
			next := m.next(at, window, evidence)
			if next.service == "" {
				break
			}
			via, at = append(via, at.service), next
		}
		edges[edge{h.caller, at.service, strings.Join(via, ">"), m.middlebox(at.service)}] += n
	}
	return edges, relays
}

func (r row) hop() hop   { return hop{r.Caller, r.Callee, r.Port} }
func (r row) edge() edge { return edge{r.Caller, r.Callee, strings.Join(r.Via, ">"), r.Unresolved} }

func (q *question) wantsHop(h hop) bool {
	return matches(q.Caller, h.caller) && matches(q.Callee, h.callee)
}

func (q *question) wantsEdge(e edge) bool {
	asked := func(name string) bool { return matches(q.Callee, name) }
	return matches(q.Caller, e.caller) && (asked(e.callee) || slices.ContainsFunc(strings.Split(e.via, ">"), asked))
}

// matches takes a filter that is empty, a name, or a pattern with one star.
func matches(filter, name string) bool {
	before, after, starred := strings.Cut(filter, "*")
	rest, begins := strings.CutPrefix(name, before)
	return filter == "" || filter == name || starred && begins && strings.HasSuffix(rest, after)
}

// ordinary reports whether a filter names one service, which is no middlebox.
func (m *model) ordinary(filter string) bool {
	return filter != "" && !strings.Contains(filter, "*") && !m.middlebox(filter)
}
