package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A middlebox leads to a service, but only its relays show in which region. So an edge through middleboxes ends where the
// last one's relays to its callee went in the range. If they went to several regions, nothing says whose calls went
// where, and the region is unknown. With no relay, the edge ends where it was followed to, if the callee is leased there.

// landings has the region to which each middlebox has relayed to a service, or api.UnknownRegion for several.
type landings map[placedPair]string

// with returns a copy that has the relays of some cells too.
func (l landings) with(cells []cell) landings {
	all := make(landings, len(l))
	add := func(relay placedPair, region string) {
		if had, has := all[relay]; has && had != region {
			region = api.UnknownRegion
		}
		all[relay] = region
	}
	for relay, region := range l {
		add(relay, region)
	}
	for _, in := range cells {
		for i := range in.Relays {
			add(placedPair{in.Relays[i].Pair, in.caller}, in.callee)
		}
		for _, link := range in.Links {
			if !isEdge(link) && link.Flows > 0 {
				add(placedPair{shard.NewPair(link.Caller, link.Callee), in.caller}, in.callee)
			}
		}
	}
	return all
}

// calleeRegion returns that of one of a cell's edges or relays.
func (l landings) calleeRegion(in *cell, e *shard.Edge) string {
	if e.Via == "" {
		return in.callee
	}
	return cmp.Or(l[placedPair{relayOf(e, e.Via.Len()-1), in.through}], in.callee)
}

// readLandings reads the relays that a reading needs to place its edges, if it will not be given to findStops.
func (e *Engine) readLandings(r *reading, done func()) {
	if r.merged == nil {
		done()
		return
	}
	e.readCarriers(r, func(more *reading) {
		r.takeCarriers(more)
		done()
	})
}

// takeCarriers takes what readCarriers has passed on.
func (r *reading) takeCarriers(more *reading) {
	if more != nil {
		r.include(more.asOf, more.missing)
		r.merged.landings, r.carrying = r.merged.landings.with(more.merged.cells), more.relays()
	}
}

// readCarriers reads the relays that carry the question's edges, and are not among its own rows. If there are none, it passes on nil.
func (e *Engine) readCarriers(r *reading, done func(*reading)) {
	q, carrying := &r.question, ends{}
	for _, c := range r.merged.crossings {
		if !q.AsksCaller(c.relay.Caller()) || !q.AsksCallee(c.relay.Callee()) || r.fleet.callers.Region+r.fleet.callees.Region != "" {
			carrying.add(c.relay.Pair)
		}
	}
	if len(carrying.callees) == 0 {
		done(nil)
		return
	}
	p := r.unfiltered().between(carrying)
	p.judged = false
	e.read(p, done)
}

// readFarRoutes finds who calls the asked callee region through a middlebox that was followed to another. The regions
// pick edges by where they were followed to, so the first round lacks these.
func (e *Engine) readFarRoutes(r *reading, done func(use func())) {
	m, into := r.merged, r.fleet.callees.Region
	noFarRelay := m.judged && into != api.UnknownRegion && !slices.ContainsFunc(m.stops, func(s placedStops) bool { return s.region != into })
	if into == "" || m.routed || noFarRelay {
		done(func() {})
		return
	}
	e.read(r.intoAnyRegion(), func(more *reading) {
		done(func() {
			r.include(more.asOf, more.missing)
			r.addRoutedInto(into, more)
		})
	})
}

// intoAnyRegion returns the plan of all calls to the namesakes of the asked region's callees.
func (r *reading) intoAnyRegion() plan {
	asked := r.fleet.callees.End
	if asked.Region == api.UnknownRegion { // No service is leased there, so the regions must look the callees up again.
		p := r.unfiltered().between(ends{})
		p.fleet.callees, p.fleet.resolved = r.fleet.askedEnd(asked.Names[0], "", asked.Labels), false
		p.fleet.latest, p.patterns, p.unknown = false, nil, nil
		return p.about(p.fleet.callees.id)
	}
	backends := ends{callees: slices.Clone(r.question.Callees.Members())}
	if r.question.Callee != shard.Any {
		backends.callees = append(backends.callees, r.question.Callee)
	}
	for _, s := range r.merged.stops { // A chain may cross before its last middlebox.
		if s.region == asked.Region {
			backends.callees = append(backends.callees, s.at)
		}
	}
	return r.unfiltered().between(backends)
}

// addRoutedInto takes the asked edges that go on by a relay into a region, and that the reading lacks. Those that end there are
// arriving. Only some calls of the others may have gone there, so their callers join those that stopped at the middlebox.
func (r *reading) addRoutedInto(region string, more *reading) {
	q, m, all, entering := &r.question, r.merged, more.merged, map[placedPair]bool{}
	for _, in := range all.cells {
		for i := 0; i < len(in.Relays) && in.callee == region && in.caller != region; i++ {
			entering[placedPair{in.Relays[i].Pair, in.caller}] = true
		}
	}
	m.stops, m.crossings = slices.Clip(m.stops), slices.Clip(m.crossings)
	m.landings, m.routed = m.landings.with(all.cells), true
	for _, c := range all.crossings {
		edge := &c.edge
		if !q.AsksCaller(edge.Pair.Caller()) || cmp.Or(r.fleet.callers.Region, c.caller) != c.caller {
			continue
		}
		enters := entering[c.relay] && (q.AsksCallee(edge.Pair.Callee()) || q.AsksCallee(c.relay.Callee()))
		if region == api.UnknownRegion {
			enters = more.question.AsksCallee(edge.Pair.Callee())
		}
		switch {
		case !enters || m.has(c.placing, edge):
		case c.relay.Pair == relayOf(edge, edge.Via.Len()-1) && cmp.Or(all.landings[c.relay], c.callee) == region:
			m.arriving, m.crossings = append(m.arriving, c), append(m.crossings, c)
		case region != api.UnknownRegion:
			stopped := placedStops{at: c.relay.Caller(), region: c.relay.region, callers: []hop.ServiceID{edge.Pair.Caller()}}
			if edge.Confirmed {
				stopped.settled = stopped.callers
			}
			m.stops = append(m.stops, stopped)
		}
	}
}

func (m *merger) has(at placing, e *shard.Edge) bool {
	return slices.ContainsFunc(m.cells, func(in cell) bool {
		return in.placing == at && slices.ContainsFunc(waysOf(in.Edges, e.Pair), func(way shard.Edge) bool { return way.Compare(e) == 0 })
	})
}

// takeArriving makes the edges that findStops has found to end in the asked region the reading's own.
func (r *reading) takeArriving() {
	m := r.merged
	if m == nil {
		return
	}
	var cells cellSet
	for _, c := range m.arriving {
		in := cells.of(c.placing)
		in.Edges = append(in.Edges, c.edge)
	}
	for _, in := range cells {
		in.Sort()
		r.parts, m.cells = append(slices.Clip(r.parts), in.Part), append(slices.Clip(m.cells), *in)
	}
}

// readArriving adds those edges to a reading that needs them before findStops, or without it. A request names its own backend, so none arrives.
func (e *Engine) readArriving(r *reading, done func()) {
	if r.merged == nil || r.question.Records != collapse.Flows {
		done()
		return
	}
	e.readFarRoutes(r, func(use func()) {
		use()
		r.names = r.names.Again()
		r.takeArriving()
		done()
	})
}

// arrives reports whether some of a pair's edges are arriving. The merger may be nil.
func (m *merger) arrives(pair shard.Pair) bool {
	return m != nil && slices.ContainsFunc(m.arriving, func(c crossing) bool { return c.edge.Pair == pair })
}
