package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Verdicts are what a region has judged of its own flows. Its table has an id for a service in each region, so
// each verdict is about one pair of regions.
type Verdicts struct {
	// Failures has the names of the fleet, and each row has its Regions.
	Failures api.Failures
	Labels   []SharedLabel `cbor:",omitempty"`
	// Troubles has those of troublesOf, and Rejected the calls of rejectedCalls.
	Troubles, Rejected []SharedCall `cbor:",omitempty"`
	// HitAt has, for the whole graph, the failing proxy that a call into each proxy is behind.
	HitAt map[hop.ServiceID]hop.ServiceID `cbor:",omitempty"`
	// BeyondFronts is an encoded part, which has the reading's as unmatched rows.
	BeyondFronts []byte
}

// A SharedLabel is that of some unconfirmed flows. Entry is shard.Any for those of a whole pair.
type SharedLabel struct {
	_                     struct{} `cbor:",toarray"`
	Caller, Entry, Callee hop.ServiceID
	Flows                 int64
	Likely                api.Likely
}

// A SharedCall is a call, with its trouble if it has one.
type SharedCall struct {
	_                  struct{} `cbor:",toarray"`
	Caller, Callee     hop.ServiceID
	Doubt              doubt
	Count              hop.Count
	Trouble            api.Trouble
	Recent             hop.Count
	Behind             hop.ServiceID
	Spared, ByRequests bool
}

// SharedStops are the stops at a middlebox. Uncounted is as Verdicts.BeyondFronts.
type SharedStops struct {
	At                     hop.ServiceID
	Callers, Settled, Late []hop.ServiceID `cbor:",omitempty"`
	Uncounted              []byte
	// Clients has the values of its clients.
	Clients map[hop.ServiceID]bool `cbor:",omitempty"`
	// Returning means that it has answered an asked caller with errors of unknown origin.
	Returning bool `cbor:",omitempty"`
}

// judge adds the verdicts on a reading's sorted edges and relays, as a question to this region alone finds them.
func (s *sharer) judge(r *reading, edges, relays []shard.Edge, done func(*reading)) {
	hints := s.readEdgeHints
	if s.req.OnlyVerdicts {
		hints = s.readHints
	}
	hints(r, func() {
		s.findStops(r, func(found []*stops) {
			s.findFailures(r, edges, relays, found, func(failed []failure) {
				s.addStops(r, found)
				v := s.addVerdicts(r, r.troublesOf(failed), r.rejectedCalls(failed))
				s.addLabels(r, edges, nil)
				s.listKind(r, failed, s.req.Failing, s.req.Limit, func(failures api.Failures) {
					for i := range failures.Failing {
						s.locate(&failures.Failing[i])
					}
					v.Failures = failures
					done(r)
				})
			})
		})
	})
}

// judgeGraph adds those that the whole graph has.
func (s *sharer) judgeGraph(r *reading, done func(*reading)) {
	s.wholeGraph(r, func(g graph) {
		s.readHints(r, func() {
			var rejected []call
			for _, calls := range g.rejected {
				rejected = append(rejected, calls...)
			}
			v := s.addVerdicts(r, g.troubles, rejected)
			v.HitAt = map[hop.ServiceID]hop.ServiceID{}
			for proxy := range cmp.Or(r.backends, &backends{}).doors {
				if t := r.backends.hitAt(proxy, g.troubles); t != nil {
					v.HitAt[s.use(proxy)] = s.use(t.behind)
				}
			}
			s.addLabels(r, nil, g.links)
			done(r)
		})
	})
}

func (s *sharer) addVerdicts(r *reading, troubles map[shard.Pair]*trouble, rejected []call) *Verdicts {
	share := func(c call) SharedCall {
		shared := SharedCall{Caller: s.use(c.caller), Callee: s.use(c.callee), Doubt: c.doubt, Count: hop.Count{Flows: c.flows, Failed: c.failed}}
		if t := c.trouble; t != nil {
			shared.Trouble, shared.Recent, shared.Behind, shared.Spared = t.kind, t.recent, s.use(t.behind), t.spared
			shared.ByRequests = t.byRequests
		}
		return shared
	}
	v := &Verdicts{BeyondFronts: s.encodeUncounted(r, r.beyondFronts)}
	for pair, t := range troubles {
		v.Troubles = append(v.Troubles, share(call{caller: pair.Caller(), callee: pair.Callee(), trouble: t}))
	}
	for _, c := range rejected {
		v.Rejected = append(v.Rejected, share(c))
	}
	s.share.Verdicts = v
	return v
}

func (s *sharer) addLabels(r *reading, edges []shard.Edge, links []shard.Link) {
	add := func(pair shard.Pair, entry hop.ServiceID, flows int64, likely api.Likely) {
		if v := s.share.Verdicts; likely != "" {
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

// locate gives a row the fleet's names, and its regions.
func (s *sharer) locate(row *api.Failing) {
	between := api.RegionFlows{Flows: row.Flows, Failed: row.Failed, Unconfirmed: !row.Confirmed}
	between.Caller, row.Caller = s.regions.Locate(row.Caller)
	between.Callee, row.Callee = s.regions.Locate(row.Callee)
	row.Regions = []api.RegionFlows{between}
	for _, names := range [...][]string{row.Via, row.Targets, row.Behind} {
		for i := range names {
			_, names[i] = s.regions.Locate(names[i])
		}
	}
	behind := distinct(row.Behind)
	row.Behind, row.TotalBehind, row.Targets = behind, row.TotalBehind-len(row.Behind)+len(behind), union([][]string{row.Targets})
}

// distinct returns the first of each value, in their order.
func distinct[T comparable](list []T) []T {
	seen := make(map[T]bool, len(list))
	return slices.DeleteFunc(slices.Clone(list), func(v T) bool {
		repeated := seen[v]
		seen[v] = true
		return repeated
	})
}

func (s *sharer) encodeUncounted(r *reading, calls uncountedCalls) []byte {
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
			returning := slices.ContainsFunc(at.returned, func(f failure) bool { return r.question.AsksCaller(f.Pair.Caller()) && !f.inconclusive })
			s.share.Stops = append(s.share.Stops, SharedStops{s.use(at.at), asked(at.callers.ids), asked(at.settled), asked(at.late), s.encodeUncounted(r, at.uncounted), s.shareClients(r, at.clients), returning})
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
