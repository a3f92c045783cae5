package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// findProxies passes on those of some services that are proxies. Where one has had both roles, its
// latest hops in the range or the hour before say which it has.
func (e *Engine) findProxies(r *reading, services []hop.ServiceID, done func([]hop.ServiceID)) {
	services = slices.DeleteFunc(services, func(s hop.ServiceID) bool { return r.roleOf(s) == hop.Plain || !r.table.HasBeenProxy(s) })
	var plans []plan
	if both := slices.DeleteFunc(slices.Clone(services), func(s hop.ServiceID) bool { return r.roleOf(s) == hop.Proxy }); len(both) > 0 {
		plans = append(plans, r.between(ends{callees: both}))
		q := &plans[0].question
		q.Kind = shard.Hops
		q.From, _ = shard.RetentionOf(r.view).Cover((q.From - shard.LookBack).Start(), q.To.Start())
		plans[0].clip(shard.RetentionOf(r.view).Start)
		plans[0].clip(history.Floor(r.names.Since().Window(), history.Hour))
	}
	e.readMore(r, plans, func(at *reading) {
		last := map[hop.Party]hop.Window{}
		for _, h := range slices.Concat(collect(at.parts, func(p *shard.Part) []shard.Hop { return p.Hops })...) {
			last[h.Key.Callee()] = max(last[h.Key.Callee()], h.Last)
		}
		done(slices.DeleteFunc(services, func(s hop.ServiceID) bool {
			return r.roleOf(s) != hop.Proxy && last[hop.NewParty(s, hop.Proxy)] <= last[hop.NewParty(s, hop.Gateway)]
		}))
	})
}

// findInFront passes on the failures at the fronts and the proxies on the way to the reading's callees.
func (e *Engine) findInFront(r *reading, edges, relays []shard.Edge, stopped []*stops, done func([]failure)) {
	var middleboxes []hop.ServiceID
	for _, s := range stopped {
		if !r.question.AsksCallee(s.at) {
			middleboxes = append(middleboxes, s.at)
		}
	}
	e.findProxies(r, slices.Clone(middleboxes), func(proxies []hop.ServiceID) {
		r.proxies = proxies
		all, own := r.frontsOnTheWay(middleboxes, proxies, edges, relays)
		ways := approaches{r: r, fronts: all, proxies: proxies}
		finish := func(found []failure) { done(r.bearing(all, found)) }
		e.findRejected(r, all, own, func(rejected []failure) {
			mayRefuse := func(s *stops) bool { return len(s.callers.ids)+len(s.relayers) > 0 && slices.Contains(proxies, s.at) }
			if len(proxies) == 0 || len(rejected) == 0 && !slices.ContainsFunc(stopped, mayRefuse) {
				for i := range rejected {
					rejected[i].backend = ways.backendOf(&rejected[i])
				}
				finish(rejected)
				return
			}
			e.findRefused(ways, rejected, finish)
		})
	})
}

// bearing returns the failures that bear on the question: its own, those that were meant for a callee, and
// the relays that carry its edges.
func (p *plan) bearing(all fronts, found []failure) (kept []failure) {
	q := &p.question
	for _, f := range found {
		if f.backend == hop.Unattributed || q.AsksCallee(f.Pair.Callee()) {
			if len(f.targets) == 0 && !f.beside { // A relay into a proxy is found on the paths.
				continue
			}
			f.behind = slices.DeleteFunc(f.behind, func(e shard.Edge) bool {
				return !p.reaches(&e) || !q.AsksCaller(e.Pair.Caller()) && !q.AsksCaller(f.Pair.Caller())
			})
			if len(f.behind) == 0 && !slices.ContainsFunc(f.ways, func(e shard.Edge) bool { return p.reaches(&e) }) {
				continue
			}
		} else if len(f.targets) > 0 { // The edges that go to another backend are not this one's.
			f.behind = slices.DeleteFunc(f.behind, func(e shard.Edge) bool {
				s := e.Pair.Callee()
				return !p.reaches(&e) && s != f.Pair.Callee() && !slices.Contains(p.proxies, s) && all[s] == nil
			})
		}
		if f.concerns(q) {
			kept = append(kept, f)
		}
	}
	return kept
}

// findRefused adds the failures at proxies to those at fronts, and gives all their backends. A proxy
// whose backend is dead may refuse its callers and relay nothing, so that their edges end at it, unresolved.
// It fronts one service, and they were meant for the one that it led to last.
func (e *Engine) findRefused(ways approaches, rejected []failure, done func([]failure)) {
	r := ways.r
	p := r.between(ends{callees: ways.proxies})
	p.question.Quiet = true
	e.readMore(r, []plan{p}, func(at *reading) {
		edges := at.edges(nil)
		ways.passages = at.passages(edges)
		carriers := carriersOf(edges)
		edges = slices.DeleteFunc(edges, func(e shard.Edge) bool { return !e.Unresolved || !slices.Contains(ways.proxies, e.Pair.Callee()) })
		for i := range edges {
			edges[i].Confirmed = edges[i].Confirmed || ways.passages.has(edges[i].Pair)
		}
		e.findBehindRelays(r, at.relays(), edges, func(refused []failure) {
			r.markOwn(refused, carriers)
			refused = slices.DeleteFunc(appendFailures(refused, edges), func(f failure) bool { return f.Relay && !f.own && len(f.behind) == 0 })
			e.findBackends(ways, p, slices.DeleteFunc(append(rejected, refused...), func(f failure) bool { return !f.concerns(&r.question) }), done)
		})
	})
}

// findBackends gives each failure the service asked about that it was meant for. Some need the
// proxies' passages up to that failure alone.
func (e *Engine) findBackends(ways approaches, proxies plan, found []failure, done func([]failure)) {
	r := ways.r
	var onward []plan // No edge shows where a gateway's own calls went, but the proxies' relays do.
	if slices.ContainsFunc(found, func(f failure) bool { return f.own }) {
		onward = append(onward, r.between(ends{callers: ways.proxies}))
		onward[0].question.Quiet = true
	}
	e.readMore(r, onward, func(at *reading) {
		ways.passages.addRelays(at)
		var lasts []hop.Window
		var plans []plan
		for i := range found {
			if last := found[i].LastFailed; ways.unsure(&found[i]) && !slices.Contains(lasts, last) && len(lasts) < maxPieces {
				lasts = append(lasts, last)
				for _, p := range append([]plan{proxies}, onward...) {
					plans = append(plans, p.during(stretch{p.question.From, last + 1}))
				}
			}
		}
		e.readEach(r, plans, func(earlier []*reading) {
			before := map[hop.Window]passages{}
			for i, last := range lasts {
				readings := earlier[i*(1+len(onward)):]
				if before[last] = readings[0].passages(readings[0].edges(nil)); len(onward) > 0 {
					before[last].addRelays(readings[1])
				}
			}
			for i := range found {
				f, known := &found[i], ways
				if ways.unsure(f) {
					known.passages = before[f.LastFailed]
				}
				f.backend = known.backendOf(f)
				f.front = !f.beside || f.backend != hop.Unattributed
			}
			done(found)
		})
	})
}

// roleOf returns a service's role as the range ends.
func (p *plan) roleOf(s hop.ServiceID) hop.Role {
	if slices.Contains(p.proxies, s) {
		return hop.Proxy
	}
	return p.table.Routes(p.question.To - 1).Role(s)
}

// passages has the confirmed edges through each middlebox, of the range and the hour before.
type passages map[hop.ServiceID][]shard.Edge

func (r *reading) passages(edges []shard.Edge) passages {
	all := passages{}
	add := func(e shard.Edge) {
		for i := 0; i < e.Via.Len() && e.Confirmed; i++ {
			all[e.Via.At(i)] = append(all[e.Via.At(i)], e)
		}
	}
	for _, e := range edges {
		add(e)
	}
	for _, s := range slices.Concat(collect(r.parts, func(p *shard.Part) []shard.Sighting { return p.Earlier })...) {
		e := shard.Edge{Pair: s.Pair, Via: s.Via, Confirmed: s.Confirmed}
		e.Last = s.Last
		add(e)
	}
	return all
}

// has reports whether a pair's caller is known to go through its callee.
func (all passages) has(pair shard.Pair) bool {
	return slices.ContainsFunc(all[pair.Callee()], func(e shard.Edge) bool { return e.Pair.Caller() == pair.Caller() })
}

// addRelays adds the confirmed relays of a reading, and of the hour before.
func (all passages) addRelays(r *reading) {
	relays := r.relays()
	for _, s := range slices.Concat(collect(r.parts, func(p *shard.Part) []shard.Sighting { return p.EarlierRelays })...) {
		e := shard.Edge{Pair: s.Pair, Confirmed: s.Confirmed}
		e.Last = s.Last
		relays = append(relays, e)
	}
	for _, e := range relays {
		if e.Confirmed && e.Pair.Callee() != hop.Unattributed {
			all[e.Pair.Caller()] = append(all[e.Pair.Caller()], e)
		}
	}
}
