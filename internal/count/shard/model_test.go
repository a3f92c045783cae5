package shard

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A model answers for all shards at once, by looking at every hop of every window.
type model struct {
	table      *lease.Table
	live, late map[hop.Window]flows
}

// A fact is one hop of one window, collapsed.
type fact struct {
	window hop.Window
	key    hop.Key
	edge   Edge
}

func (m *model) facts(late bool, start, final hop.Window) (facts []fact) {
	windows := m.live
	if late {
		windows = m.late
	}
	for w, hops := range windows {
		var evidence []hop.Key
		for _, k := range slices.Concat(slices.Collect(maps.Keys(m.live[w])), slices.Collect(maps.Keys(hops))) {
			if k.Evidence() {
				evidence = append(evidence, k)
			}
		}
		routes := m.table.Routes(w)
		f := collapse.Forwarding{Routes: collapse.NewRoutes(routes.All(), routes.Role), Evidence: collapse.NewEvidence(evidence)}
		for k, n := range hops {
			e := Edge{Pair: NewPair(k.Caller().Service(), k.Callee().Service()), Relay: true}
			if !k.Caller().Middlebox() {
				path := f.Follow(k)
				e = Edge{Pair: NewPair(k.Caller().Service(), path.Callee), Via: path.Via, Unresolved: path.Unresolved}
			}
			if e.Counts = (Counts{Flows: n, First: w, Last: w}); w >= final && !late {
				e.Provisional = n
			}
			if w >= start {
				facts = append(facts, fact{w, k, e})
			}
		}
	}
	return facts
}

// An answer is all the parts merged, in a form that has no order.
type answer struct {
	Edges, Through, Relays, Late map[Edge]Counts
	Hops, LateHops               map[Hop]Counts
	Confirmed                    map[Pair]bool // Of the pairs in Edges.
	Relayers                     map[hop.ServiceID]bool
	Flows, Unattributed          int64
	Series                       map[int]int64
	EdgeSeries                   map[edgePoint]int64
}

type edgePoint struct {
	Edge  Edge
	Point int
}

func newAnswer() *answer {
	return &answer{
		Edges: map[Edge]Counts{}, Through: map[Edge]Counts{}, Relays: map[Edge]Counts{}, Late: map[Edge]Counts{},
		Hops: map[Hop]Counts{}, LateHops: map[Hop]Counts{}, Confirmed: map[Pair]bool{}, Relayers: map[hop.ServiceID]bool{},
		Series: map[int]int64{}, EdgeSeries: map[edgePoint]int64{},
	}
}

func bare(e Edge) Edge {
	e.Counts, e.Confirmed = Counts{}, false
	return e
}

func tally[K comparable](into map[K]Counts, key K, more Counts) {
	sum := into[key]
	sum.Add(more)
	into[key] = sum
}

func matches(asked, s hop.ServiceID) bool { return asked == Any || asked == s }

func (m *model) answer(q Question, start hop.Window) *answer {
	a := newAnswer()
	seen := map[Pair]bool{}
	for _, f := range m.facts(false, start, q.Final) {
		e := f.edge
		if f.window < q.From-LookBack || f.window >= q.To {
			continue
		}
		if !e.Relay && f.window < q.Settled {
			seen[e.Pair] = true
		}
		if e.Relay && e.Pair.Callee() == q.Callee && (q.Kind == Stops || q.Kind == Edges && q.Caller == Any) {
			a.Relayers[e.Pair.Caller()] = true
		}
		if f.window >= q.From {
			if a.Flows += e.Flows; f.key.Caller() == 0 || f.key.Callee() == 0 {
				a.Unattributed += e.Flows
			}
			if matches(q.Caller, e.Pair.Caller()) {
				a.add(q, f)
			}
		}
	}
	for e := range a.Edges {
		a.Confirmed[e.Pair] = q.Kind == Edges && seen[e.Pair]
	}
	for _, f := range m.facts(true, start, q.Final) {
		switch {
		case f.window < q.From || f.window >= q.To || !matches(q.Caller, f.edge.Pair.Caller()):
		case q.Kind == Edges && matches(q.Callee, f.edge.Pair.Callee()):
			tally(a.Late, bare(f.edge), f.edge.Counts)
		case q.Kind == Hops && matches(q.Callee, f.key.Callee().Service()):
			tally(a.LateHops, Hop{Key: f.key}, f.edge.Counts)
		}
	}
	return a
}

func (a *answer) add(q Question, f fact) {
	e, ends := f.edge, matches(q.Callee, f.edge.Pair.Callee())
	switch {
	case q.Kind == Hops && matches(q.Callee, f.key.Callee().Service()):
		tally(a.Hops, Hop{Key: f.key}, e.Counts)
	case q.Kind == Sources && ends:
		tally(a.Hops, Hop{Key: f.key, Via: e.Via, Unresolved: e.Unresolved}, e.Counts)
	case q.Kind == Stops && ends && e.Unresolved:
		tally(a.Edges, bare(e), e.Counts)
	case q.Kind == Edges && ends && e.Relay:
		tally(a.Relays, bare(e), e.Counts)
	case q.Kind == Edges && (ends || e.Via.Contains(q.Callee)):
		if ends {
			tally(a.Edges, bare(e), e.Counts)
		} else {
			tally(a.Through, bare(e), e.Counts)
		}
		if q.Step > 0 {
			point := int(f.window/q.Step - q.From/q.Step)
			a.Series[point] += e.Flows
			a.EdgeSeries[edgePoint{bare(e), point}] += e.Flows
		}
	}
}

func mergeParts(q Question, parts []Part) *answer {
	a := newAnswer()
	for _, p := range parts {
		a.Flows, a.Unattributed = a.Flows+p.Totals.Flows, a.Unattributed+p.Totals.Unattributed
		for into, edges := range map[*map[Edge]Counts][]Edge{&a.Edges: p.Edges, &a.Through: p.Through, &a.Relays: p.Relays, &a.Late: p.Late} {
			for _, e := range edges {
				tally(*into, bare(e), e.Counts)
			}
		}
		for into, hops := range map[*map[Hop]Counts][]Hop{&a.Hops: p.Hops, &a.LateHops: p.LateHops} {
			for _, h := range hops {
				tally(*into, Hop{Key: h.Key, Via: h.Via, Unresolved: h.Unresolved}, h.Counts)
			}
		}
		for _, e := range p.Edges {
			a.Confirmed[e.Pair] = a.Confirmed[e.Pair] || e.Confirmed ||
				slices.ContainsFunc(parts, func(p Part) bool { return slices.Contains(p.Vouched, e.Pair) })
		}
		for _, s := range p.Relayers {
			a.Relayers[s] = true
		}
		a.addSeries(q, p)
	}
	return a
}

func (a *answer) addSeries(q Question, p Part) {
	for point, n := range p.Series {
		if n != 0 {
			a.Series[point] += n
		}
	}
	edges := slices.Concat(p.Edges, p.Through)
	for i, n := range p.EdgeSeries {
		if n != 0 {
			a.EdgeSeries[edgePoint{bare(edges[i/q.Points()]), i % q.Points()}] += n
		}
	}
}
