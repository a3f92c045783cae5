package query

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A relay into a gateway carries the calls for all of that one's ports. Invariant: if the ports of some routes are
// failing beyond chance and the others are well, the row is of those alone. So a busy port neither hides nor shares their outage.

func (p *plan) mayFailByPort(relay shard.Pair, c hop.Count) bool {
	return c.Failed > maxPooledFlows && p.roleOf(relay.Callee()) == hop.Gateway && len(p.table.RouteOwners(relay.Callee())) > 0 && !p.mayReject(relay.Callee())
}

// routeOf returns some stops, from a gateway on, as far as gateways' routes lead.
func (p *plan) routeOf(stops collapse.Via) collapse.Via {
	for i := range stops.Len() {
		if p.roleOf(stops.At(i)) != hop.Gateway {
			return stops[:len(stops)-len(stops.From(i+1))]
		}
	}
	return stops
}

// takesPorts reports whether an edge that leaves its i'th middlebox by a failure's relay takes one of its ports.
func (r *reading) takesPorts(e *shard.Edge, i int, f *failure) bool {
	if f.routes == nil {
		return true
	}
	stops := e.Via + collapse.NewVia(e.Pair.Callee())
	if toFront := r.toFronts[*e]; i+2 < toFront.Len() {
		stops = toFront
	}
	route := r.routeOf(stops.From(i + 1))
	if f.byPort != nil {
		return slices.Contains(f.byPort, route)
	}
	return f.routes[route] == nil || sumRows(f.routes[route]).Failed > 0
}

// findByPort passes on the failures among sorted relays.
func (e *Engine) findByPort(r *reading, relays []shard.Edge, done func([]failure)) {
	var at ends
	routes := map[shard.Pair]map[collapse.Via][]shard.Edge{}
	for i := range relays {
		if relay := &relays[i]; r.mayFailByPort(relay.Pair, relay.Count) {
			at.add(relay.Pair)
			routes[relay.Pair] = map[collapse.Via][]shard.Edge{}
		}
	}
	if len(routes) == 0 {
		done(r.appendFailures(nil, relays))
		return
	}
	p := r.between(at)
	p.question.Targets = true
	e.readMore(r, []plan{p}, func(more *reading) {
		for _, row := range more.relays() {
			if rows := routes[row.Pair]; rows != nil {
				route := r.routeOf(stopsOf(&row))
				rows[route] = append(rows[route], row)
			}
		}
		var found []failure
		for i := range relays {
			rows := narrowed(routes[relays[i].Pair])
			if rows == nil {
				for _, f := range r.appendFailures(nil, relays[i:i+1]) {
					f.routes = routes[f.Pair]
					found = append(found, f)
				}
			}
			for _, f := range rows {
				f.Confirmed, f.routes = relays[i].Confirmed, routes[f.Pair]
				found = append(found, f)
			}
		}
		done(found)
	})
}

// sumPorts adds to sums those of some failures by port, in the windows [from, to).
func (e *Engine) sumPorts(r *reading, from, to hop.Window, found []*failure, sums map[subject]shard.Counts, done func()) {
	if len(found) == 0 {
		done()
		return
	}
	p := r.between(endsOfFailures(found))
	p.question.From, p.question.To, p.question.Targets = from, to, true
	e.readMore(r, []plan{p}, func(more *reading) {
		relays := more.relays()
		for _, f := range found {
			of, _ := f.judged()
			sums[of] = sumRows(slices.DeleteFunc(slices.Clone(waysOf(relays, f.Pair)), func(row shard.Edge) bool {
				return !slices.Contains(f.byPort, r.routeOf(stopsOf(&row)))
			}))
		}
		done()
	})
}

// stopsOf returns those of a row's Target.
func stopsOf(row *shard.Edge) (stops collapse.Via) {
	passed, end := row.Target.Unpack(row.Pair.Callee())
	for _, p := range append(passed, end.Party) {
		stops += collapse.NewVia(p.Service())
	}
	return stops
}

// narrowed returns a failure for those of one relay's routes that are failing now, and one for the others that were. It returns none if the whole relay says as much.
func narrowed(routes map[collapse.Via][]shard.Edge) (found []failure) {
	left := slices.Sorted(maps.Keys(routes))
	for _, part := range [...]func(shard.Counts) hop.Count{func(c shard.Counts) hop.Count { return c.Recent }, func(c shard.Counts) hop.Count { return c.Count }} {
		var f failure
		var rest hop.Count
		left = slices.DeleteFunc(left, func(route collapse.Via) bool {
			c := part(sumRows(routes[route]))
			if !failsBeyond(c, maxUsualShare, conclusive) {
				rest = rest.Plus(c)
				return false
			}
			f.byPort, f.ways = append(f.byPort, route), append(f.ways, routes[route]...)
			return true
		})
		if f.byPort == nil {
			continue
		}
		if found == nil && (rest.Flows == 0 || isFailing(rest)) {
			return nil
		}
		slices.SortFunc(f.ways, func(a, b shard.Edge) int { return a.Compare(&b) })
		f.Edge = shard.Edge{Pair: f.ways[0].Pair, Relay: true, Counts: sumRows(f.ways)}
		found = append(found, f)
	}
	return found
}
