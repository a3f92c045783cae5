package query

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

// Findings are what only a region can tell of its own rows, since that takes its routes or its addresses' conduct.
type Findings struct {
	Labels []SharedLabel `cbor:",omitempty"`
	// BeyondFronts is an encoded part, which has the reading's as unmatched rows. Rejected is another, with its rejected rows.
	BeyondFronts, Rejected []byte
	// Unseen has the reading's pairs.
	Unseen []shard.Pair `cbor:",omitempty"`
}

// A SharedLabel is that of some unconfirmed flows. Entry is shard.Any for those of a whole pair.
type SharedLabel struct {
	_                     struct{} `cbor:",toarray"`
	Caller, Entry, Callee hop.ServiceID
	Flows                 int64
	Likely                api.Likely
}

// SharedStops are the stops at a middlebox. Uncounted is as Findings.BeyondFronts.
type SharedStops struct {
	At                     hop.ServiceID
	Callers, Settled, Late []hop.ServiceID `cbor:",omitempty"`
	Uncounted              []byte
	// Clients has the values of its clients.
	Clients map[hop.ServiceID]bool `cbor:",omitempty"`
	// Only AllStops asks for its relayers, the callees of its hops that were set aside, and the callers that were followed past those.
	Relayers, SetAside, Passed []hop.ServiceID `cbor:",omitempty"`
}

// addFindings adds those on a reading's sorted edges and relays, and its stops.
func (s *sharer) addFindings(r *reading, edges, relays []shard.Edge, done func(*reading)) {
	findStops := s.findStops
	if s.req.Unwalked {
		findStops = s.addRelayers
	}
	s.readEdgeHints(r, func() {
		findStops(r, func(found []*stops) {
			s.followVirtualIPs(r, edges, relays, found, func() {
				if !s.req.Unwalked {
					s.addStops(r, found)
				}
				s.addVirtualIPs(r)
				s.addLabels(r, edges, nil)
				done(r)
			})
		})
	})
}

// addGraphFindings adds those on the whole graph.
func (s *sharer) addGraphFindings(r *reading, direct []shard.Link, indirect []shard.Edge, done func(*reading)) {
	edges, relays := r.telling(direct, indirect)
	s.followVirtualIPs(r, edges, relays, nil, func() {
		s.readHints(r, func() {
			s.addVirtualIPs(r)
			s.addLabels(r, nil, shard.SumLinks(direct, shard.LinksOf(indirect)))
			done(r)
		})
	})
}

func (s *sharer) addVirtualIPs(r *reading) {
	var rejected shard.Part
	for _, e := range r.rejected {
		if e.Relay {
			rejected.Relays = append(rejected.Relays, e)
		} else {
			rejected.Edges = append(rejected.Edges, e)
		}
	}
	s.share.Findings = &Findings{BeyondFronts: s.encodeUncounted(r, r.beyondVirtualIPs), Rejected: s.encode(&rejected)}
	for _, pair := range slices.Sorted(maps.Keys(r.unseen)) {
		s.share.Findings.Unseen = append(s.share.Findings.Unseen, shard.Renaming(s.use).Pair(pair))
	}
}

// addOutages adds the records that may bear on the request. Any middlebox may be on its edges, and any relay may carry them.
func (s *sharer) addOutages(r *reading) {
	asked := func(end End, names ...string) bool {
		return len(end.Names) == 0 || slices.ContainsFunc(end.Names, func(pattern string) bool {
			return pattern == "" || slices.ContainsFunc(names, lease.NewPattern(pattern).Matches)
		})
	}
	for _, o := range r.outages {
		whole := o.Role != hop.Plain || asked(s.req.Callees, o.Service)
		o.Victims = slices.DeleteFunc(slices.Clone(o.Victims), func(v outage.Victim) bool {
			via := viaOf(&v)
			return !v.Relay && !asked(s.req.Callers, append(via, v.Caller)...) || !whole && !asked(s.req.Callees, append(via, v.RejectedAt, v.Caller)...)
		})
		if len(o.Victims) > 0 {
			s.share.Outages = append(s.share.Outages, o)
		}
	}
}

func (s *sharer) addLabels(r *reading, edges []shard.Edge, links []shard.Link) {
	add := func(pair shard.Pair, entry hop.ServiceID, flows int64, likely api.Likely) {
		if v := s.share.Findings; likely != "" {
			v.Labels = append(v.Labels, SharedLabel{Caller: s.use(pair.Caller()), Entry: s.use(entry), Callee: s.use(pair.Callee()), Flows: flows, Likely: likely})
		}
	}
	for len(edges) > 0 {
		ways := leadingPair(edges)
		edges = edges[len(ways):]
		for i := range ways {
			add(ways[i].Pair, entryOf(&ways[i]), ways[i].Flows, r.likelyEdge(&ways[i]))
		}
		if sure, others := sumWays(ways); sure.Flows == 0 {
			add(ways[0].Pair, shard.Any, others.Flows, r.likely(ways[0].Pair, others.Flows))
		}
	}
	for i := range links {
		if l := &links[i]; l.Marks&shard.Confirmed == 0 {
			pair := shard.NewPair(l.Caller, l.Callee)
			add(pair, shard.Any, l.Flows, r.likely(pair, l.Flows))
		}
	}
}

func (s *sharer) encodeUncounted(r *reading, calls uncountedCalls) []byte {
	if len(calls) == 0 && s.req.Version() >= compat.Second {
		return nil
	}
	var part shard.Part
	for c, total := range calls {
		list := &part.Witnessed
		if c.reason == api.Undirected {
			list = &part.Undirected
		}
		if r.question.AsksCaller(c.pair.Caller()) {
			*list = append(*list, shard.Edge{Pair: c.pair, Via: c.via, Counts: shard.Counts{Total: total}})
		}
	}
	return s.encode(&part)
}

func (s *sharer) addStops(r *reading, found []*stops) {
	asked := func(callers []hop.ServiceID) (kept []hop.ServiceID) {
		for _, caller := range callers {
			if r.question.AsksCaller(caller) {
				kept = append(kept, s.use(caller))
			}
		}
		return kept
	}
	for _, at := range found {
		if at.at != shard.Any {
			s.share.Stops = append(s.share.Stops, SharedStops{
				At: s.use(at.at), Callers: asked(at.callers.ids), Settled: asked(at.settled), Late: asked(at.late),
				Uncounted: s.encodeUncounted(r, at.uncounted), Clients: s.shareClients(r, at.clients),
			})
		}
	}
}

// addStopsAt adds the stops at other regions' middleboxes, and at those of its own that relay to them.
func (s *sharer) addStopsAt(p plan, done func(*reading)) {
	var middleboxes []hop.ServiceID
	for _, at := range s.req.StopsAt {
		if id, known := p.table.Service(s.regions.StoredName(at.Region, at.Service)); known && at.Region != s.regions.Name {
			middleboxes = append(middleboxes, id)
		}
	}
	// The callee may have no id here, so whether the plan is empty depends on the callers alone.
	p.empty = false
	p.question.Caller, p.question.Callers = s.resolve(&p, s.req.Callers, &Resolution{})
	p = p.withNoCallee()
	r := &reading{plan: p, asOf: p.view.Clock}
	if p.empty {
		done(r)
		return
	}
	s.walkBack(r, middleboxes, map[hop.ServiceID]bool{}, func(found []*stops) {
		s.addStops(r, found)
		done(r)
	})
}

func (p plan) withNoCallee() plan {
	caller, callers := p.question.Caller, p.question.Callers
	p = p.about(hop.MaxServices - 1)
	p.question.Caller, p.question.Callers = caller, callers
	return p
}
