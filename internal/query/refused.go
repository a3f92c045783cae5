package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// findRefused passes on the failures at the proxies of the reading's callees. A proxy whose backend
// is dead may refuse its callers and relay nothing, so that their edges end at it, unresolved.
// It fronts one service, and they were meant for the one that it led to last.
func (e *Engine) findRefused(r *reading, found []*stops, done func([]failure)) {
	var proxies []hop.ServiceID
	for _, s := range found {
		if len(s.callers.ids) > 0 && !r.question.AsksCallee(s.at) && r.roleOf(s.at) == hop.Proxy {
			proxies = append(proxies, s.at)
		}
	}
	if len(proxies) == 0 {
		done(nil)
		return
	}
	p := r.between(ends{callees: proxies})
	p.question.Quiet = true
	e.readMore(r, []plan{p}, func(at *reading) {
		edges := at.edges(nil)
		passages, carriers := at.passages(edges), carriersOf(edges)
		edges = slices.DeleteFunc(edges, func(e shard.Edge) bool { return !e.Unresolved || !slices.Contains(proxies, e.Pair.Callee()) })
		for i := range edges {
			edges[i].Confirmed = edges[i].Confirmed || passages.has(edges[i].Pair)
		}
		e.findBehindRelays(r, at.relays(), edges, func(refused []failure) {
			r.markOwn(refused, carriers)
			refused = appendFailures(refused, edges)
			refused = slices.DeleteFunc(refused, func(f failure) bool { return f.Relay && !f.own && len(f.behind) == 0 || !f.concerns(&r.question) })
			e.findBackends(r, p, passages, refused, done)
		})
	})
}

// findBackends passes on the failures that were meant for a service asked about. Where a proxy led to
// several, and went on after a failure, only the time up to that failure can tell. So too where
// it led anywhere only afterwards, since a pair that has an edge in the range has no earlier sighting.
func (e *Engine) findBackends(r *reading, proxies plan, all passages, refused []failure, done func([]failure)) {
	unsure := func(f *failure) bool {
		through := all[f.Pair.Callee()]
		if !slices.ContainsFunc(through, func(e shard.Edge) bool { return e.First <= f.LastFailed && e.Last >= r.question.From }) {
			return slices.ContainsFunc(through, func(e shard.Edge) bool { return e.First > f.LastFailed })
		}
		return slices.ContainsFunc(through, func(e shard.Edge) bool { return e.First <= f.LastFailed && f.LastFailed < e.Last }) &&
			slices.ContainsFunc(through, func(e shard.Edge) bool { return e.Pair.Callee() != through[0].Pair.Callee() })
	}
	var lasts []hop.Window
	var plans []plan
	for i := range refused {
		if last := refused[i].LastFailed; unsure(&refused[i]) && !slices.Contains(lasts, last) && len(lasts) < maxPieces {
			lasts, plans = append(lasts, last), append(plans, proxies.during(stretch{proxies.question.From, last + 1}))
		}
	}
	e.readEach(r, plans, func(earlier []*reading) {
		before := map[hop.Window]passages{}
		for i, at := range earlier {
			before[lasts[i]] = at.passages(at.edges(nil))
		}
		for i := range refused {
			f, known := &refused[i], all
			if unsure(f) {
				known = before[f.LastFailed]
			}
			f.front, f.backend = true, known.backendOf(r, f)
		}
		done(slices.DeleteFunc(refused, func(f failure) bool { return f.backend == hop.Unattributed }))
	})
}

// roleOf returns a service's role as the range ends.
func (p *plan) roleOf(s hop.ServiceID) hop.Role { return p.table.Routes(p.question.To - 1).Role(s) }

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

// backendOf returns the service asked about that a proxy led to last before a failure there, or hop.Unattributed.
func (all passages) backendOf(r *reading, f *failure) hop.ServiceID {
	backend, latest := hop.Unattributed, hop.Window(-1)
	for _, e := range all[f.Pair.Callee()] {
		last := min(e.Last, f.LastFailed)
		if e.First > f.LastFailed || last < latest {
			continue
		}
		if last > latest {
			backend, latest = hop.Unattributed, last
		}
		if r.question.AsksCallee(e.Pair.Callee()) || r.passesCallee(e.Via) {
			backend = r.reached(e.Pair, e.Via)
		}
	}
	return backend
}
