package shard

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A model answers for all shards at once, by looking at every hop of every window.
type model struct {
	table      *lease.Table
	live, late map[hop.Window]hopCounts
	// sealed says whether a hop's shard has collapsed it for good.
	sealed func(hop.Window, hop.Key) bool
}

// A fact is one hop of one window, collapsed.
type fact struct {
	window hop.Window
	key    hop.Key
	edge   Edge
	// passed has the proxies that the hop got through only because others were set aside.
	passed []hop.ServiceID
}

// backends returns the known services that a proxy's hops go to.
func backends(hops []hop.Key, proxy hop.Party) map[hop.ServiceID]bool {
	found := map[hop.ServiceID]bool{}
	for _, k := range hops {
		if k.Caller() == proxy {
			found[k.Callee().Service()] = true
		}
	}
	return found
}

// evidenceIn returns the hops that proxies made in a window to known services.
func evidenceIn(windows ...hopCounts) (hops []hop.Key) {
	for _, window := range windows {
		for k := range window {
			if k.Evidence() && k.Callee().Service() != hop.Unattributed {
				hops = append(hops, k)
			}
		}
	}
	return hops
}

// habitual parts the evidence of an open window into what its proxies are followed on, and
// the hops that are set aside by those that then have one backend.
func (m *model) habitual(w, start, settled hop.Window) (followed, aside []hop.Key) {
	all := evidenceIn(m.live[w])
	usual := slices.DeleteFunc(slices.Clone(all), func(k hop.Key) bool {
		for earlier, hops := range m.live {
			if hops[k].Flows > 0 && earlier >= max(start, w-LookBack) && earlier < settled {
				return false
			}
		}
		return true
	})
	for _, k := range all {
		switch n := len(backends(usual, k.Caller())); {
		case n == 0 || slices.Contains(usual, k):
			followed = append(followed, k)
		case n == 1 && !m.table.Routes(w).Declared(k.Caller().Service()):
			aside = append(aside, k)
		}
	}
	return followed, aside
}

func (m *model) follow(w hop.Window, k hop.Key, evidence []hop.Key) collapse.Path {
	routes := m.table.Routes(w)
	return collapse.Forwarding{Routes: collapse.NewRoutes(routes.All(), routes.Role, routes.Declared), Evidence: collapse.NewEvidence(slices.Clone(evidence))}.Follow(k)
}

func (m *model) facts(late bool, q Question, start hop.Window) (facts []fact) {
	windows := m.live
	if late {
		windows = m.late
	}
	for w, hops := range windows {
		if w < max(start, q.From-LookBack) || w >= q.To {
			continue
		}
		whole := evidenceIn(m.live[w], hops)
		usual, aside := m.habitual(w, start, q.Settled)
		for k, c := range hops {
			f := fact{window: w, key: k, edge: Edge{Pair: NewPair(k.Caller().Service(), k.Callee().Service()), Relay: true}}
			if !k.Caller().Middlebox() {
				path := m.follow(w, k, whole)
				if !late && w >= q.Settled && !m.sealed(w, k) {
					path, f.passed = m.follow(w, k, usual), m.passed(w, k, usual, aside)
				}
				if _, routed := m.table.Routes(w).Of(k.Callee().Service(), k.Port()); k.Callee().Role() == hop.Proxy && !routed && c.Failed == c.Flows {
					path = collapse.Unfollowed(k) // The proxy accepted none.
				}
				f.edge = Edge{Pair: NewPair(k.Caller().Service(), path.Callee), Via: path.Via, Unresolved: path.Unresolved}
			}
			f.edge.Counts = countsIn(w, c, !late && w >= q.Final, !late && w >= q.Settled)
			if !late && q.Kind == Edges && q.Recent != 0 && w >= q.Recent {
				f.edge.Recent = c
			}
			facts = append(facts, f)
		}
	}
	return facts
}

func (m *model) passed(w hop.Window, k hop.Key, usual, aside []hop.Key) (proxies []hop.ServiceID) {
	for _, a := range aside {
		without := slices.DeleteFunc(slices.Clone(usual), func(u hop.Key) bool { return u.Caller() == a.Caller() })
		if path := m.follow(w, k, without); path.Unresolved && path.Callee == a.Caller().Service() {
			proxies = append(proxies, path.Callee)
		}
	}
	return proxies
}

func countsIn(w hop.Window, c hop.Count, provisional, open bool) Counts {
	counts := Counts{Total: hop.Total{Count: c, First: w, Last: w}}
	if counts.Windows[0] = 1 << (w % 32); c.Failed > 0 {
		counts.FirstFailed, counts.LastFailed, counts.Windows[1] = w, w, 1<<(w%32)
	}
	if provisional {
		counts.Provisional = c.Flows
	}
	if open {
		counts.Open = c.Flows
	}
	return counts
}

// setAside returns what a Stops or Graph question lists under that name, and under Passed.
func (m *model) setAside(q Question, start, unsealed hop.Window) (aside, passed map[Pair]bool) {
	aside, passed = map[Pair]bool{}, map[Pair]bool{}
	for w := range m.live {
		if w < max(q.From, q.Settled, start, unsealed) || w >= q.To {
			continue
		}
		_, hops := m.habitual(w, start, q.Settled)
		for _, k := range hops {
			if matches(q.Callee, k.Caller().Service()) {
				aside[NewPair(k.Caller().Service(), k.Callee().Service())] = true
			}
		}
	}
	for _, f := range m.facts(false, q, start) {
		for _, proxy := range f.passed {
			if caller := f.edge.Pair.Caller(); f.window >= q.From && matches(q.Callee, proxy) && fromCaller(q, caller) {
				passed[NewPair(caller, proxy)] = true
			}
		}
	}
	return aside, passed
}

// quiet returns what QuietCallers should.
func (m *model) quiet(q Question, start hop.Window) (quiet []Sighting) {
	subject := func(pair Pair) Pair {
		if q.Callee != Any {
			return NewPair(pair.Caller(), q.Callee)
		}
		return pair
	}
	var earlier []Sighting
	beforeStall := m.seenBeforeStall(q, start)
	calling, confirmed := map[Pair]bool{}, map[Pair]bool{}
	met := map[Pair]bool{} // Pairs of a caller and a member of the group that it reaches.
	members := func(pair Pair, via collapse.Via) (reached []Pair) {
		for _, s := range q.Callees.Members() {
			if s == pair.Callee() || via.Contains(s) {
				reached = append(reached, NewPair(pair.Caller(), s))
			}
		}
		return reached
	}
	for _, f := range m.facts(false, q, start) {
		e := f.edge
		if e.Relay || !fromCaller(q, e.Pair.Caller()) || !toCallee(q, e.Pair.Callee()) && !passesCallee(q, e) {
			continue
		}
		calling[subject(e.Pair)] = calling[subject(e.Pair)] || f.window >= q.From
		for _, to := range members(e.Pair, e.Via) {
			met[to] = met[to] || f.window >= q.From
		}
		confirmed[e.Pair] = confirmed[e.Pair] || f.window < q.Settled || f.window < q.From && beforeStall[e.Way()]
		earlier = append(earlier, Sighting{e.Pair, e.Via, f.window, true})
	}
	slices.SortFunc(earlier, func(a, b Sighting) int {
		return cmp.Or(cmp.Compare(b.Last, a.Last), cmp.Compare(a.Via, b.Via), cmp.Compare(a.Pair, b.Pair))
	})
	for _, s := range earlier {
		if confirmed[s.Pair] && !calling[subject(s.Pair)] {
			quiet, calling[subject(s.Pair)] = append(quiet, s), true
		}
	}
	slices.SortFunc(quiet, func(a, b Sighting) int { return cmp.Or(cmp.Compare(b.Last, a.Last), cmp.Compare(a.Pair, b.Pair)) })
	quiet = slices.DeleteFunc(quiet, func(s Sighting) bool {
		adds := !q.Callees.Narrows()
		for _, to := range members(s.Pair, s.Via) {
			adds, met[to] = adds || !met[to], true
		}
		return !adds
	})
	slices.SortFunc(quiet, func(a, b Sighting) int { return cmp.Compare(a.Pair, b.Pair) })
	return quiet
}

// An answer is all the parts merged, in a form that has no order.
type answer struct {
	Edges, Through, Relays, Late map[Edge]Counts
	Hops, LateHops               map[Hop]Counts
	Confirmed                    map[PairPath]bool // Of the ways in Edges, Through and Relays.
	Relayers                     map[hop.ServiceID]bool
	Flows, Unattributed          int64
	Series                       map[int]hop.Count
	PairSeries                   map[pairPoint]hop.Count
}

type pairPoint struct {
	Way    PairPath
	Point  int
	AnyVia bool
}

func newAnswer() *answer {
	return &answer{
		Edges: map[Edge]Counts{}, Through: map[Edge]Counts{}, Relays: map[Edge]Counts{}, Late: map[Edge]Counts{},
		Hops: map[Hop]Counts{}, LateHops: map[Hop]Counts{}, Confirmed: map[PairPath]bool{}, Relayers: map[hop.ServiceID]bool{},
		Series: map[int]hop.Count{}, PairSeries: map[pairPoint]hop.Count{},
	}
}

func bare(e Edge) Edge {
	e.Counts, e.Confirmed = Counts{}, false
	return e
}

// addCounts adds as Counts.Add should.
func addCounts[K comparable](into map[K]Counts, key K, more Counts) {
	sum, known := into[key]
	if known {
		more.First, more.Last = min(more.First, sum.First), max(more.Last, sum.Last)
	}
	if sum.Failed > 0 && (more.Failed == 0 || sum.FirstFailed < more.FirstFailed) {
		more.FirstFailed = sum.FirstFailed
	}
	more.LastFailed = max(more.LastFailed, sum.LastFailed)
	more.Flows, more.Failed = more.Flows+sum.Flows, more.Failed+sum.Failed
	more.Provisional, more.Open = more.Provisional+sum.Provisional, more.Open+sum.Open
	more.Recent = more.Recent.Plus(sum.Recent)
	more.Windows = [...]hop.WindowSet{more.Windows[0] | sum.Windows[0], more.Windows[1] | sum.Windows[1]}
	into[key] = more
}

func matches(asked, s hop.ServiceID) bool { return asked == Any || asked == s }

func inGroup(g collapse.Group, s hop.ServiceID) bool {
	return !g.Narrows() || slices.Contains(g.Members(), s)
}

func fromCaller(q Question, s hop.ServiceID) bool {
	return matches(q.Caller, s) && inGroup(q.Callers, s)
}

func toCallee(q Question, s hop.ServiceID) bool { return matches(q.Callee, s) && inGroup(q.Callees, s) }

func passesCallee(q Question, e Edge) bool {
	return e.Via.Contains(q.Callee) || slices.ContainsFunc(q.Callees.Members(), e.Via.Contains)
}

// seenBeforeStall returns the ways of the last settled hour, if that ended long before the range.
func (m *model) seenBeforeStall(q Question, start hop.Window) map[PairPath]bool {
	seen := map[PairPath]bool{}
	if q.From-q.Settled > history.TenMinutes {
		for _, f := range m.facts(false, Question{From: q.Settled, To: q.Settled, Settled: q.Settled}, start) {
			seen[f.edge.Way()] = true
		}
	}
	return seen
}

func (m *model) answer(q Question, start hop.Window) *answer {
	a := newAnswer()
	seen := m.seenBeforeStall(q, start)
	for _, f := range m.facts(false, q, start) {
		e := f.edge
		if f.window < q.Settled {
			seen[e.Way()] = true
		}
		if e.Relay && !q.AllCallees() && toCallee(q, e.Pair.Callee()) && (q.Kind == Stops || q.Kind == Edges && q.AllCallers()) {
			a.Relayers[e.Pair.Caller()] = true
		}
		if f.window >= q.From {
			if a.Flows += e.Flows; f.key.Caller() == 0 || f.key.Callee() == 0 {
				a.Unattributed += e.Flows
			}
			if fromCaller(q, e.Pair.Caller()) {
				a.add(q, f)
			}
		}
	}
	for _, edges := range []map[Edge]Counts{a.Edges, a.Through, a.Relays} {
		for e := range edges {
			a.Confirmed[e.Way()] = q.Kind == Edges && seen[e.Way()]
		}
	}
	for _, f := range m.facts(true, q, start) {
		switch {
		case f.window < q.From || f.window >= q.To || !fromCaller(q, f.edge.Pair.Caller()):
		case q.Kind == Edges && (toCallee(q, f.edge.Pair.Callee()) || passesCallee(q, f.edge)),
			q.Kind == Stops && toCallee(q, f.edge.Pair.Callee()) && f.edge.Unresolved:
			addCounts(a.Late, bare(f.edge), f.edge.Counts)
		case q.Kind == Hops && toCallee(q, f.key.Callee().Service()):
			addCounts(a.LateHops, Hop{Key: f.key}, f.edge.Counts)
		}
	}
	return a
}

func (a *answer) add(q Question, f fact) {
	e, ends := f.edge, toCallee(q, f.edge.Pair.Callee())
	switch {
	case q.Kind == Hops && toCallee(q, f.key.Callee().Service()):
		addCounts(a.Hops, Hop{Key: f.key}, e.Counts)
	case q.Kind == Sources && (ends || passesCallee(q, e)):
		addCounts(a.Hops, Hop{Key: f.key, Via: e.Via, Unresolved: e.Unresolved}, e.Counts)
	case q.Kind == Stops && ends && e.Unresolved:
		addCounts(a.Edges, bare(e), e.Counts)
	case q.Kind == Edges && ends && e.Relay:
		addCounts(a.Relays, bare(e), e.Counts)
	case q.Kind == Edges && (ends || passesCallee(q, e)):
		if ends {
			addCounts(a.Edges, bare(e), e.Counts)
		} else {
			addCounts(a.Through, bare(e), e.Counts)
		}
	case q.Kind == Series && (ends || passesCallee(q, e)):
		point := int(f.window/q.Step - q.From/q.Step)
		if slices.Contains(q.Ways, e.Way()) {
			addPoint(a.PairSeries, pairPoint{e.Way(), point, false}, e.Count)
		}
		if e.Relay {
			return
		}
		addPoint(a.Series, point, e.Count)
		if slices.Contains(q.Pairs, e.Pair) {
			addPoint(a.PairSeries, pairPoint{PairPath{Pair: e.Pair}, point, true}, e.Count)
		}
	}
}

func mergeParts(q Question, parts []Part) *answer {
	a := newAnswer()
	for _, p := range parts {
		a.Flows, a.Unattributed = a.Flows+p.Totals.Flows, a.Unattributed+p.Totals.Unattributed
		for into, edges := range map[*map[Edge]Counts][]Edge{&a.Edges: p.Edges, &a.Through: p.Through, &a.Relays: p.Relays, &a.Late: p.Late} {
			for _, e := range edges {
				addCounts(*into, bare(e), e.Counts)
			}
		}
		for into, hops := range map[*map[Hop]Counts][]Hop{&a.Hops: p.Hops, &a.LateHops: p.LateHops} {
			for _, h := range hops {
				addCounts(*into, Hop{Key: h.Key, Via: h.Via, Unresolved: h.Unresolved}, h.Counts)
			}
		}
		for _, e := range slices.Concat(p.Edges, p.Through, p.Relays) {
			a.Confirmed[e.Way()] = a.Confirmed[e.Way()] || e.Confirmed ||
				slices.ContainsFunc(parts, func(p Part) bool { return slices.Contains(slices.Concat(p.Vouched, p.VouchedRelays), e.Way()) })
		}
		for _, s := range p.Relayers {
			a.Relayers[s] = true
		}
		a.addSeries(q, p)
	}
	return a
}

func (a *answer) addSeries(q Question, p Part) {
	for point, c := range p.Points {
		addPoint(a.Series, point, c)
	}
	for i, c := range p.PairPoints {
		if n := i / q.Points(); n < len(q.Pairs) {
			addPoint(a.PairSeries, pairPoint{PairPath{Pair: q.Pairs[n]}, i % q.Points(), true}, c)
		} else {
			addPoint(a.PairSeries, pairPoint{q.Ways[n-len(q.Pairs)], i % q.Points(), false}, c)
		}
	}
}

func addPoint[K comparable](series map[K]hop.Count, point K, c hop.Count) {
	if c != (hop.Count{}) {
		series[point] = series[point].Plus(c)
	}
}
