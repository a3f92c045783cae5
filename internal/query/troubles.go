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

// service returns the one that a row's calls were meant for.
func (f *failure) service() string {
	if len(f.Targets) > 0 {
		return f.Targets[0]
	}
	return f.Callee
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
			if t.kind == api.CallHit && e.Via.Contains(t.behind) || t.kind == api.CallFailing && e.Recent.Failed > 0 {
				all[e.Pair] = worse(all[e.Pair], t)
			}
		}
	}
	hitBehind := func(middlebox string) *trouble {
		id, _ := r.idOf(middlebox)
		return &trouble{kind: api.CallHit, behind: id}
	}
	for i := range r.verdicts.failing {
		f := &r.verdicts.failing[i]
		if !f.Confirmed || !f.Ongoing {
			continue
		}
		judged := f.AsJudged()
		own := &trouble{kind: api.CallFailing, recent: hop.Count{Flows: judged.RecentFlows, Failed: judged.RecentFailed}, spared: f.Spared, byRequests: f.ByRequests}
		if mark(own, f.Caller, f.service()); f.Front && !r.question.AllCallees() { // Further out in a radius, a front is only there for its own calls.
			if pair := r.pairOf(f.Caller, f.Callee); pair.Caller() != shard.Any {
				all[pair] = worse(all[pair], own)
			}
		}
		for n, hit := 0, hitBehind(f.Caller); n < len(f.Behind) && !f.Spared; n++ {
			mark(hit, f.Behind[n], f.service())
		}
	}
	for _, u := range r.verdicts.unrelayed {
		mark(hitBehind(u.Behind), u.Caller, u.Callee)
	}
	return all
}

// rejectedCalls returns the calls of the verdicts that failed before they got to their service, or that none of the sorted edges shows.
func (r *reading) rejectedCalls(edges []shard.Edge, troubled map[shard.Pair]*trouble) (calls []call) {
	q := &r.question
	add := func(caller, service string, c call, via []string) {
		pair := r.pairOf(caller, service)
		if pair.Caller() == shard.Any || c.flows == 0 && len(waysOf(edges, pair))+len(waysOf(r.logs.rows(false), pair)) > 0 {
			return
		}
		if c.caller, c.callee, c.rejected = pair.Caller(), pair.Callee(), true; c.doubt == confirmed || c.doubt == possible {
			c.trouble = troubled[pair]
		}
		if !q.AsksCallee(c.callee) { // The services asked about are one root.
			if len(waysOf(edges, pair)) > 0 || slices.ContainsFunc(via, func(name string) bool { return len(waysOf(edges, r.pairOf(caller, name))) > 0 }) {
				return
			}
			c.callee, c.doubt, c.flows, c.failed = q.Callee, possible, 0, 0
		}
		if q.AllCallees() && r.roleOf(c.callee) == hop.Gateway { // As in appendCallers.
			c.doubt, c.flows, c.failed = possible, 0, 0
		}
		calls = append(calls, c)
	}
	for i := range r.verdicts.failing {
		f, c := &r.verdicts.failing[i], call{doubt: confirmed}
		switch {
		case f.Uncertain:
			c.doubt = possible
		case !f.Confirmed:
			c.doubt = unconfirmed
		}
		for _, caller := range f.Behind {
			add(caller, f.service(), c, []string{f.Callee})
		}
		pair := r.pairOf(f.Caller, f.service())
		if f.Relay && (len(f.Behind) > 0 || pair.Caller() == shard.Any || r.roleOf(pair.Caller()) != hop.Gateway) || !f.Front && f.Outage == "" {
			continue
		}
		if judged := f.AsJudged(); len(waysOf(edges, pair)) == 0 && f.ByRequests {
			c.requests = hop.Count{Flows: judged.Failed, Failed: judged.Failed}
		} else if !f.Uncertain && (f.Front && !f.ByRequests && !slices.ContainsFunc(waysOf(edges, pair), func(e shard.Edge) bool { return e.Failed > 0 }) || !f.Relay && len(waysOf(edges, pair)) == 0) {
			c.flows, c.failed = f.Failed, f.Failed
		}
		if !f.Relay || f.Front {
			add(f.Caller, f.service(), c, []string{f.Callee})
		}
	}
	for _, u := range r.verdicts.unrelayed {
		add(u.Caller, u.Callee, call{doubt: possible}, nil)
	}
	return calls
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
