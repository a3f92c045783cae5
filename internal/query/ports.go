package query

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A relay into a gateway carries the calls for all of that one's ports. Invariant: each route is judged and dated as a pair
// is, and routes share a row only if they failed at the same times. So no port hides another's outage, or lends it times or victims.

func (p *plan) mayFailByPort(relay shard.Pair, c hop.Count) bool {
	return c.Failed > 0 && p.roleOf(relay.Callee()) == hop.Gateway && len(p.table.RouteOwners(relay.Callee())) > 0 && !p.mayReject(relay.Callee())
}

// routeOf returns some stops, from a gateway on, as far as gateways' routes lead.
func (p *plan) routeOf(stops collapse.Via) collapse.Via {
	for i := range stops.Len() {
		if p.roleOf(stops.At(i)) != hop.Gateway {
			return stops.Before(i + 1)
		}
	}
	return stops
}

// takesPorts reports whether an edge that leaves its i'th middlebox by a failure's relay takes one of its ports.
// Once it is dated, that must have failed in its latest spell.
func (r *reading) takesPorts(e *shard.Edge, i int, f *failure) bool {
	if f.routes == nil {
		return true
	}
	route := r.routeOf(r.stopsAfter(e, i))
	sum := sumRows(f.routes[route])
	return (f.byPort == nil || slices.Contains(f.byPort, route)) && (f.routes[route] == nil || sum.Failed > 0 && sum.LastFailed >= f.since)
}

// dropOtherPorts takes from behind a failure that has been dated the edges that take none of its ports.
func (r *reading) dropOtherPorts(f *failure) {
	f.behind = slices.DeleteFunc(f.behind, func(e shard.Edge) bool {
		for i := range e.Via.Len() {
			if relayOf(&e, i) == f.Pair && r.takesPorts(&e, i, f) {
				return false
			}
		}
		return len(f.routes) > 1
	})
}

// stopsAfter returns those of an edge after its i'th middlebox.
func (r *reading) stopsAfter(e *shard.Edge, i int) collapse.Via {
	if toFront := r.toFronts[*e]; i+2 < toFront.Len() {
		return toFront.From(i + 1)
	}
	return e.Via.From(i+1) + collapse.NewVia(e.Pair.Callee())
}

// listOnward returns a failure's api.Failing.Onward.
func (r *reading) listOnward(f *failure) (list [][]string) {
	paths := map[collapse.Via]bool{}
	for n := range f.behind {
		for i, e := 0, &f.behind[n]; i < e.Via.Len(); i++ {
			if relayOf(e, i) == f.Pair {
				paths[r.stopsAfter(e, i)] = true
			}
		}
	}
	for path := range paths {
		if len(paths) > 1 || path.Len() > 1 || f.routes != nil {
			list = append(list, r.via(path))
		}
	}
	slices.SortFunc(list, slices.Compare)
	return list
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
	p.question.Targets, p.question.Ends = true, true
	e.readMore(r, []plan{p}, func(more *reading) {
		for _, row := range more.relays() {
			if rows := routes[row.Pair]; rows != nil {
				route := r.routeOf(stopsOf(&row))
				rows[route] = append(rows[route], row)
			}
		}
		e.dateRoutes(r, relays, routes, func(dated map[shard.Pair][]*failure) {
			var found []failure
			for i := range relays {
				for _, f := range byOutage(r.appendFailures(nil, relays[i:i+1]), dated[relays[i].Pair]) {
					f.routes = routes[f.Pair]
					found = append(found, f)
				}
			}
			done(found)
		})
	})
}

// dateRoutes passes on a failure for each route of the relays that have several. Those that had an outage have its times.
func (e *Engine) dateRoutes(r *reading, relays []shard.Edge, routes map[shard.Pair]map[collapse.Via][]shard.Edge, done func(map[shard.Pair][]*failure)) {
	var all, over []*failure
	byRelay := map[shard.Pair][]*failure{}
	for i := range relays {
		pair := relays[i].Pair
		if len(routes[pair]) < 2 {
			continue
		}
		for _, route := range slices.Sorted(maps.Keys(routes[pair])) {
			rows := routes[pair][route]
			f := &failure{Edge: shard.Edge{Pair: pair, Relay: true, Confirmed: relays[i].Confirmed, Counts: sumRows(rows)}, ways: rows, byPort: []collapse.Via{route}}
			if all, byRelay[pair] = append(all, f), append(byRelay[pair], f); mayHaveEnded(f.Counts) {
				over = append(over, f)
			}
		}
	}
	e.readEnded(r, over, func() {
		for _, f := range over {
			f.brief = f.ended.to > 0 && !f.listed()
		}
		unsure := slices.DeleteFunc(slices.Clone(all), (*failure).isDown)
		for _, f := range unsure {
			f.mayBeChance = true
		}
		(&sumReader{Engine: e, r: r}).weighRecent(unsure, func() {
			e.findSpells(r, slices.DeleteFunc(all, func(f *failure) bool { return !f.hadOutage() }), func() { done(byRelay) })
		})
	})
}

// sumPorts adds to sums those of some failures by port, in the windows [from, to).
func (e *Engine) sumPorts(r *reading, from, to hop.Window, found []*failure, sums map[subject]shard.Counts, done func()) {
	if len(found) == 0 {
		done()
		return
	}
	p := r.between(endsOfFailures(found))
	p.question.From, p.question.To, p.question.Targets, p.question.Ends = from, to, true, true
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

// isDown and hadOutage report whether a route's own flows show an outage: in its last 30 s alone, and at any time of the range.
func (f *failure) isDown() bool { return failsBeyond(f.Recent, maxUsualShare, conclusive) }

func (f *failure) hadOutage() bool {
	return f.ongoing() || failsBeyond(f.Count, maxUsualShare, conclusive) || f.ended.to > 0
}

// byOutage returns a failure for each outage among one relay's dated routes. It returns those of the whole relay if they say as much.
func byOutage(whole []failure, routes []*failure) []failure {
	var outages [][]*failure // The first of each had the most failures, and stands for its times.
	var rest []*failure
	slices.SortStableFunc(routes, func(f, g *failure) int { return cmp.Compare(g.Failed, f.Failed) })
	add := func(f *failure) {
		if i := slices.IndexFunc(outages, func(o []*failure) bool { return f.isPartOf(o[0]) }); i >= 0 {
			outages[i] = append(outages[i], f)
		} else if f.dated || mayBeListed(f.Count, f.Recent) {
			outages = append(outages, []*failure{f})
		}
	}
	for _, f := range routes {
		if f.dated {
			add(f)
		} else {
			rest = append(rest, f)
		}
	}
	if outages == nil {
		return whole
	}
	if rest != nil { // Quiet routes may show an outage only together. Picking those that had failures would make one of strays.
		add(new(joinRoutes(rest)))
	}
	var found []failure
	for _, o := range outages {
		found = append(found, joinRoutes(o))
	}
	return found
}

// isPartOf reports whether a route failed at the times of another's outage, as far as the gaps between its calls can show.
// Routes with too few failures to be dated must have had them then, and about as many as were due.
func (f *failure) isPartOf(o *failure) bool {
	if f.Failed == 0 || isFailing(f.Recent) != isFailing(o.Recent) && f.Recent.Flows > 0 {
		return false
	}
	spell, span := o.spell(), int64(f.Last+1-f.First)
	near := func(a, b hop.Window) bool { return int64(max(a-b, b-a)) < int64(recentWindows)+span/f.Flows }
	switch {
	case f.dated: // A route shows nothing of the time before its first call, or after its last.
		return near(f.since, max(spell.from, f.First)) && near(f.spell().to, min(spell.to, f.Last+1))
	case isFailing(f.Recent):
		return 2*shareOf(f.Recent) >= shareOf(o.Recent)
	}
	return spell.from-recentWindows <= f.FirstFailed && f.LastFailed < spell.to+recentWindows && 2*shareOf(f.Count) >= shareOf(o.Count)
}

// joinRoutes returns the failure of some routes together.
func joinRoutes(routes []*failure) failure {
	f := *routes[0]
	f.ways, f.byPort = slices.Clone(f.ways), slices.Clone(f.byPort)
	for _, g := range routes[1:] {
		f.Add(g.Counts)
		f.ways, f.byPort = append(f.ways, g.ways...), append(f.byPort, g.byPort...)
		if g.dated && g.since < f.since {
			f.since, f.exact = g.since, g.exact
		}
		if f.ended.to > 0 && g.dated {
			f.ended.to = max(f.ended.to, g.spell().to)
		}
	}
	slices.SortFunc(f.ways, func(a, b shard.Edge) int { return a.Compare(&b) })
	slices.Sort(f.byPort)
	f.brief = false
	f.brief = f.ended.to > 0 && !f.listed()
	return f
}
