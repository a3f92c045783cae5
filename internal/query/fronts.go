package query

import (
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/join"
)

// portSamples is how many flows each log is asked for, to tell on which ports some calls fail.
const portSamples = 500

// findRejected passes on the failures at the fronts of the reading's one callee. A call that reaches a
// backend is seen to end there, but one that is rejected for want of any ends at the front.
//
// A front that is named by a pattern is a port that many machines open, and hops to those have no port.
// Their failures count only while the callee had no ready workloads, unless raw flows show other ports.
func (e *Engine) findRejected(r *reading, done func([]failure)) {
	q := &r.question
	var own, machines []hop.ServiceID
	var ports []uint16
	if r.view != nil && !r.empty && q.Callee != shard.Any && q.Callee != hop.Unattributed {
		for _, route := range r.table.Fronts(q.Callee, q.From.Start(), q.To.Start()) {
			if name := r.names.Name(route.Service); r.isPattern(name, route.Service) {
				machines, ports = append(machines, r.matching(name)...), append(ports, route.Port)
			} else if route.Service != q.Callee {
				own = append(own, route.Service)
			}
		}
	}
	e.readBetween(r, ends{callees: slices.Concat(own, machines)}, func(fronts *reading) {
		found := slices.DeleteFunc(failures(fronts.edges(nil), fronts.relays()), func(f failure) bool {
			return !q.AsksCaller(f.Pair.Caller()) || f.Pair.Callee() == q.Callee ||
				!slices.Contains(own, f.Pair.Callee()) && !r.unreadyIn(q.Callee, f.LastFailed)
		})
		for i := range found {
			found[i].front = true
		}
		e.keepOnPorts(r, found, own, ports, done)
	})
}

// isPattern reports whether a name that has an id stands for other services.
func (p *plan) isPattern(name string, id hop.ServiceID) bool {
	return strings.Contains(name, api.Wildcard) && !p.names.Leased(id)
}

func (p *plan) unreadyIn(s hop.ServiceID, w hop.Window) bool {
	_, atStart := p.table.UnreadySince(s, w.Start())
	_, atEnd := p.table.UnreadySince(s, w.End()-1)
	return atStart || atEnd
}

// keepOnPorts drops the failures at machines whose newest failed flows are all on other ports.
func (e *Engine) keepOnPorts(r *reading, found []failure, own []hop.ServiceID, ports []uint16, done func([]failure)) {
	var hops []shard.Hop
	for i := range found {
		if f := &found[i]; !f.Relay && !slices.Contains(own, f.Pair.Callee()) {
			h := shard.Hop{Key: hop.NewKey(hop.NewParty(f.Pair.Caller(), hop.Plain), hop.NewParty(f.Pair.Callee(), hop.Plain), 0)}
			h.First, h.Last = f.FirstFailed, f.LastFailed
			hops = append(hops, h)
		}
	}
	e.sample(r, hops, portSamples, "", func(samples join.Samples, _ error) {
		onPort := map[shard.Pair]bool{}
		for _, s := range samples.Flows {
			if pair := shard.NewPair(s.Hop.Caller().Service(), s.Hop.Callee().Service()); s.Flow.Failed {
				onPort[pair] = onPort[pair] || slices.Contains(ports, s.Flow.API().Dst.Port())
			}
		}
		done(slices.DeleteFunc(found, func(f failure) bool {
			on, sampled := onPort[f.Pair]
			return sampled && !on
		}))
	})
}

// rejectedCalls returns the calls of a blast radius that failed at a front, or are behind a relay that did.
func (r *reading) rejectedCalls(rejected []failure) (calls []call) {
	troubled := troubles(rejected)
	add := func(e *shard.Edge) {
		c := call{caller: e.Pair.Caller(), callee: r.question.Callee, flows: e.Flows, failed: e.Failed, doubt: unconfirmed}
		if e.Confirmed {
			c.doubt, c.trouble = confirmed, troubled[e.Pair]
		}
		calls = append(calls, c)
	}
	for i := range rejected {
		if !rejected[i].Relay {
			add(&rejected[i].Edge)
		}
		for n := range rejected[i].behind {
			add(&rejected[i].behind[n])
		}
	}
	return calls
}
