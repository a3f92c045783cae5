package query

import (
	"slices"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// This file gives a blast radius the reading's verdicts.

// A trouble is what is wrong with a call now.
type trouble struct {
	kind   api.Trouble
	recent hop.Count     // Of a call that is failing.
	behind hop.ServiceID // The middlebox of one that is hit.
	// spared and byRequests are as in api.Failing.
	spared, byRequests bool
}

// worse returns the trouble with more failures of its own. Either may be nil.
func worse(t, u *trouble) *trouble {
	if t == nil || u != nil && (u.recent.Failed > t.recent.Failed || u.kind == api.CallFailing && t.kind == api.CallHit) {
		return u
	}
	return t
}

// servicesOf returns those that a row's calls were meant for.
func (r *reading) servicesOf(f *failure) []string {
	services := slices.Clone(f.Targets)
	if len(services) == 0 {
		services = append(services, f.Callee)
	}
	for _, s := range f.meantFor {
		services = append(services, r.names.Name(s))
	}
	return distinct(services)
}

// troubles has those of the confirmed rows that are ongoing, by the pair of each victim and its service, and
// of each of the sorted edges that passes through that.
func (r *reading) troubles(edges []shard.Edge) map[shard.Pair]*trouble {
	all := map[shard.Pair]*trouble{}
	through := sync.OnceValue(func() map[shard.Pair][]shard.Edge { return byMiddlebox(slices.Concat(edges, r.logs.rows(false))) })
	mark := func(t *trouble, caller, service string) {
		pair := r.pairOf(caller, service)
		if pair.Caller() == shard.Any {
			return
		}
		all[pair] = worse(all[pair], t)
		for _, e := range through()[pair] {
			if t.kind == api.CallFailing && e.Recent.Failed > 0 {
				all[e.Pair] = worse(all[e.Pair], t)
			}
		}
	}
	hit := func(middlebox string, edges ...shard.Edge) {
		t := &trouble{kind: api.CallHit}
		t.behind, _ = r.idOf(middlebox)
		for i := range edges {
			if pair := edges[i].Pair; pair.Caller() != shard.Any {
				all[pair] = worse(all[pair], t)
			}
		}
	}
	for i := range r.verdicts.failing {
		f := &r.verdicts.failing[i]
		if !f.Confirmed || !f.Ongoing {
			continue
		}
		judged := f.AsJudged()
		own := &trouble{kind: api.CallFailing, recent: hop.Count{Flows: judged.RecentFlows, Failed: judged.RecentFailed}, spared: f.Spared, byRequests: f.ByRequests}
		if pair := r.pairOf(f.Caller, f.Callee); pair.Caller() != shard.Any && !r.question.AllCallees() { // Further out in a radius, a virtual IP is only there for its own calls.
			all[pair] = worse(all[pair], own)
		}
		for _, service := range r.servicesOf(f) {
			mark(own, f.Caller, service)
		}
		if !f.Spared {
			hit(f.Caller, f.hit...)
		}
	}
	for _, u := range r.verdicts.unrelayed {
		hit(u.Behind, append(slices.Clip(u.edges), shard.Edge{Pair: r.pairOf(u.Caller, u.Callee)})...)
	}
	return all
}

// pairsHit returns those of the callers behind a row, and of its services or the asked ones beyond them.
func (r *reading) pairsHit(f *failure, services []string) (pairs []shard.Pair) {
	for i := range f.hit {
		if e := &f.hit[i]; e.Flows == 0 && e.Pair.Caller() != shard.Any && (r.question.AsksCallee(e.Pair.Callee()) || slices.Contains(services, r.names.Name(e.Pair.Callee()))) {
			pairs = append(pairs, e.Pair)
		}
	}
	return pairs
}

// rejectedCalls returns the calls of the verdicts that failed before they got to their service, or that none of the sorted edges shows.
func (r *reading) rejectedCalls(edges []shard.Edge, troubled map[shard.Pair]*trouble) (calls []call) {
	q := &r.question
	isShown := func(pair shard.Pair) bool { return len(waysOf(edges, pair))+len(waysOf(r.logs.rows(false), pair)) > 0 }
	counted := map[shard.Pair]bool{} // The outages of a middlebox and of a service beyond it may have the same failures.
	add := func(caller, service string, c call, at string) {
		pair := r.pairOf(caller, service)
		if pair.Caller() == shard.Any || c.flows == 0 && isShown(pair) || counted[pair] {
			return
		}
		counted[pair] = c.flows > 0 && c.doubt == confirmed
		c.caller, c.callee, c.rejected, c.trouble = pair.Caller(), pair.Callee(), true, troubled[pair]
		switch {
		case q.AsksCallee(c.callee):
		case isShown(pair) || isShown(r.pairOf(caller, at)) || r.isMiddlebox(c.callee):
			return
		default: // The services asked about are one root, and on its way.
			c.callee, c.doubt = q.Callee, possible
		}
		if c.doubt == possible || q.AllCallees() && r.roleOf(c.callee) == hop.Gateway { // As in appendCallers.
			c.doubt, c.flows, c.failed = possible, 0, 0
		}
		calls = append(calls, c)
	}
	for i := range r.verdicts.failing {
		f, c := &r.verdicts.failing[i], call{doubt: confirmed}
		if f.Uncertain {
			c.doubt = possible
		} else if !f.Confirmed {
			c.doubt = unconfirmed
		}
		services := r.servicesOf(f)
		for _, pair := range r.pairsHit(f, services) {
			add(r.names.Name(pair.Caller()), r.names.Name(pair.Callee()), c, f.Callee)
		}
		for _, service := range services {
			own, pair := c, r.pairOf(f.Caller, service)
			switch {
			case f.Relay && (len(f.Behind) > 0 || !f.Front || pair.Caller() == shard.Any || r.roleOf(pair.Caller()) != hop.Gateway), !f.Front && f.Outage == "":
				continue
			case f.short > 0:
				own.flows, own.failed = f.short, f.short
			case !isShown(pair):
				own = f.callWithNoEdge(own)
			}
			add(f.Caller, service, own, f.Callee)
		}
	}
	for _, u := range r.verdicts.unrelayed {
		add(u.Caller, u.Callee, call{doubt: possible}, u.Behind)
	}
	return calls
}

// callWithNoEdge completes the call of a row that no edge to its service shows.
//
// Invariant: a radius has only the range's counts, so none of a row in an outage.
func (f *failure) callWithNoEdge(c call) call {
	switch {
	case f.Outage == "":
		c.flows, c.failed, c.requests = f.Failed, f.Failed, hop.Count{Flows: f.Errors, Failed: f.Errors}
	case !f.Front && f.RecentFailed+f.RecentErrors == 0:
		c.doubt = max(c.doubt, quiet)
	}
	return c
}

func (b *blast) describeTrouble(d *api.Dependent, t *trouble) {
	if t == nil {
		return
	}
	if d.Trouble, d.RecentFlows, d.RecentFailed = t.kind, t.recent.Flows, t.recent.Failed; t.kind == api.CallHit {
		d.Behind = b.name(t.behind)
	}
	if t.byRequests {
		d.RecentRequests, d.RecentErrors, d.RecentFlows, d.RecentFailed = d.RecentFlows, d.RecentFailed, 0, 0
	}
}
