package query

import (
	"fmt"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/join"
)

// failedPorts are those on which a pair's raw flows failed. Whole means that the search was not cut short.
type failedPorts struct {
	ports []uint16
	whole bool
}

// portsSeen has them for the pairs that were searched for.
type portsSeen map[shard.Way]failedPorts

// A portMemo keeps what searches found during one window. The questions about all that is behind a front need the same one.
type portMemo struct {
	mu    sync.Mutex
	in    hop.Window
	found map[string]failedPorts
}

// use calls f with the results of a window.
func (m *portMemo) use(in hop.Window, f func(map[string]failedPorts)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.found == nil || m.in != in {
		m.in, m.found = in, map[string]failedPorts{}
	}
	f(m.found)
}

func (f *failure) atMachine() bool {
	return !slices.ContainsFunc(f.routes, func(at front) bool { return !at.machine })
}

// findPorts searches raw flows for the failures at machines, and for those at a front whose ports lead to different
// services or past a gateway. The latter are left alone unless their caller has a row among suspect.
func (e *Engine) findPorts(r *reading, found, suspect []failure, done func(portsSeen)) {
	callers := map[hop.ServiceID]bool{}
	for i := range suspect {
		callers[suspect[i].Pair.Caller()] = true
	}
	var hops []shard.Hop
	var ports []uint16
	searches := map[shard.Way]string{}
	for i := range found {
		f := &found[i]
		aims, machine := r.aimsOf(f), f.atMachine()
		plain := len(aims) == 1 && !slices.ContainsFunc(aims[0], func(t target) bool { return t.onward.Len() > 0 })
		if len(aims) == 0 || !machine && (plain || !callers[f.Pair.Caller()]) {
			continue
		}
		first := f.FirstFailed
		if !machine && f.Recent.Failed >= api.MinRecentFailed {
			first = max(first, r.question.Recent) // Another port's earlier failures say nothing of who is failing now.
		}
		roles := []hop.Role{hop.Plain}
		if f.Relay {
			roles = []hop.Role{hop.Proxy, hop.Gateway}
		}
		for _, role := range roles {
			h := shard.Hop{Key: hop.NewKey(hop.NewParty(f.Pair.Caller(), role), hop.NewParty(f.Pair.Callee(), hop.Plain), 0)}
			h.First, h.Last = first, f.LastFailed
			hops = append(hops, h)
		}
		var own []uint16
		for _, at := range f.routes {
			own = append(own, at.port)
		}
		own = union([][]uint16{own})
		ports = append(ports, own...)
		searches[f.Way()] += fmt.Sprintln(f.Way(), first, f.LastFailed, f.Failed, own, r.question.Settled)
	}
	e.searchPorts(r, searches, hops, union([][]uint16{ports}), done)
}

// searchPorts makes those searches that the memo lacks. Searches has each pair's key to it.
func (e *Engine) searchPorts(r *reading, searches map[shard.Way]string, hops []shard.Hop, ports []uint16, done func(portsSeen)) {
	seen := portsSeen{}
	e.ports.use(r.now.Window(), func(memo map[string]failedPorts) {
		for way, search := range searches {
			if known, has := memo[search]; has {
				seen[way] = known
			}
		}
	})
	wayOf := func(k hop.Key) shard.Way {
		return shard.Way{Pair: shard.NewPair(k.Caller().Service(), k.Callee().Service()), Relay: k.Caller().Role() != hop.Plain}
	}
	hops = slices.DeleteFunc(hops, func(h shard.Hop) bool { return seen[wayOf(h.Key)].whole })
	e.sample(hops, join.SampleQuery{Limit: len(hops) * (len(ports) + 1), FailedOn: ports}, func(samples join.Samples, err error) {
		failedOn := map[shard.Way][]uint16{}
		for _, s := range samples.Flows {
			if s.Flow.Failed {
				failedOn[wayOf(s.Hop)] = append(failedOn[wayOf(s.Hop)], s.Flow.DstPort)
			}
		}
		whole := err == nil && !samples.Truncated
		e.ports.use(r.now.Window(), func(memo map[string]failedPorts) {
			for way, search := range searches {
				if seen[way].whole {
					continue
				}
				if seen[way] = (failedPorts{failedOn[way], whole}); whole && len(failedOn[way]) > 0 {
					memo[search] = seen[way]
				}
			}
		})
		done(seen)
	})
}

// route gives a failure at a front its routes, narrowed by the ports of its pair's failed flows if those were searched for.
func (all fronts) route(r *reading, f *failure, ports portsSeen) {
	f.routes = all.routesIn(r, f.Pair.Callee(), f.LastFailed)
	seen, searched := ports[shard.Way{Pair: f.Pair, Relay: f.Relay}]
	if !searched {
		return
	}
	on := slices.DeleteFunc(slices.Clone(f.routes), func(at front) bool { return !slices.Contains(seen.ports, at.port) })
	switch {
	case seen.whole && len(seen.ports) > 0:
		f.routes = on
	case f.atMachine() || len(r.aimsOf(f)) == 1:
		f.portsUnknown = !seen.whole && len(on) == 0
	default:
		f.portsUnknown = len(on) < len(f.routes)
		for i := range f.routes {
			f.routes[i].unseen = !slices.Contains(seen.ports, f.routes[i].port)
		}
	}
}
