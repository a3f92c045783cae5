package query

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/join"
	"github.com/leasemap/leasemap/internal/lease"
	"github.com/leasemap/leasemap/internal/shard"
)

// The default and the bound of the samples in an explanation.
const (
	DefaultSamples = 10
	MaxSamples     = 100
)

// unownedSamples is how many flows each log is asked for when an end of the edge is
// (unattributed), so that the busiest addresses stand out.
const unownedSamples = 500

// Explain answers GET /v1/explain for the filter's caller and callee.
func (e *Engine) Explain(f Filter, done func(*api.ExplainAnswer, *api.Error)) {
	p, refusal := e.plan(shard.Edges, f)
	if refusal != nil {
		done(nil, refusal)
		return
	}
	e.read(p, func(r *reading) {
		edges := r.edges(nil)
		first := r.plan
		first.question.Kind = shard.Sources
		if !slices.ContainsFunc(edges, func(e shard.Edge) bool { return e.Pair.Callee() == r.question.Callee }) {
			first.question.Kind = shard.Hops // A relay, or a hop into a middlebox, has samples too.
		}
		e.read(first, func(sources *reading) {
			r.include(sources.asOf, sources.missing)
			hops := slices.Concat(collect(sources.parts, func(p *shard.Part) []shard.Hop { return p.Hops })...)
			a := &api.ExplainAnswer{
				Edges: r.listEdges(edges, api.DefaultLimit), Forwards: sources.forwards(hops),
				Samples: []api.Sample{}, Unattributed: []api.UnownedAddress{}, Suggestions: r.suggestions(),
			}
			e.sample(r, hops, f.Limit, func(found join.Samples, err error) {
				if err == nil {
					err = r.describeSamples(a, found.Flows, f.Limit)
				}
				a.Coverage = e.coverage(r)
				if len(hops) > 0 {
					a.Warnings = appendSampleWarning(a.Warnings, found, len(a.Samples) < f.Limit, err)
				}
				done(a, nil)
			})
		})
	})
}

func (e *Engine) sample(r *reading, hops []shard.Hop, limit int, done func(join.Samples, error)) {
	if len(hops) == 0 {
		done(join.Samples{}, nil)
		return
	}
	q := join.SampleQuery{From: hop.Forever, Limit: limit}
	if r.question.Caller == hop.Unattributed || r.question.Callee == hop.Unattributed {
		q.Limit = unownedSamples
	}
	for _, h := range hops {
		q.Hops, q.From, q.To = append(q.Hops, h.Key), min(q.From, h.First.Start()), max(q.To, h.Last.End())
	}
	slices.Sort(q.Hops)
	q.Hops = slices.Compact(q.Hops)
	e.cfg.Node.Sample(q, func(found join.Samples, err error) {
		// In other windows, the same hop may have led elsewhere.
		found.Flows = slices.DeleteFunc(found.Flows, func(s join.Sample) bool {
			w := hop.Time(s.Flow.Time).Window()
			return !slices.ContainsFunc(hops, func(h shard.Hop) bool { return h.Key == s.Hop && h.First <= w && w <= h.Last })
		})
		e.cfg.Resume(func() { done(found, err) })
	})
}

func appendSampleWarning(w warnings, found join.Samples, short bool, err error) []api.Warning {
	switch {
	case err != nil:
		w.add(api.WarnSamplesMissing, "The raw flows could not be read: %v.", err)
	case found.Truncated && short:
		w.add(api.WarnSamplesMissing, "The search for samples ran out of time, or could not reach a flow log, after %d flows.", found.Searched)
	case len(found.Flows) == 0:
		w.add(api.WarnSamplesMissing, "This edge's raw flows are no longer kept. Its counts are not affected.")
	}
	return w
}

func (r *reading) describeSamples(a *api.ExplainAnswer, samples []join.Sample, limit int) error {
	slices.SortStableFunc(samples, func(a, b join.Sample) int { return cmp.Compare(b.Flow.Time, a.Flow.Time) })
	unowned := map[api.UnownedAddress]int{}
	var failure error
	holder := func(addr netip.Addr, at int64) api.Holder {
		h, err := r.table.Whois(addr, hop.Time(at))
		failure = cmp.Or(failure, err)
		if err == nil && h.Reason != lease.Owned {
			unowned[api.UnownedAddress{Address: addr, Reason: reasons[h.Reason]}]++
		}
		return describeHolder(h)
	}
	for _, s := range samples {
		flow := s.Flow.API()
		sample := api.Sample{
			Flow: flow, Source: s.Source, SrcHolder: holder(flow.Src.Addr(), s.Flow.Time), DstHolder: holder(flow.Dst.Addr(), s.Flow.Time),
		}
		if failure != nil {
			return failure
		}
		if len(a.Samples) < limit {
			a.Samples = append(a.Samples, sample)
		}
	}
	for _, u := range head(slices.SortedFunc(maps.Keys(unowned), func(a, b api.UnownedAddress) int {
		return cmp.Or(cmp.Compare(unowned[b], unowned[a]), a.Address.Compare(b.Address), cmp.Compare(a.Reason, b.Reason))
	}), limit) {
		u.Samples = unowned[u]
		a.Unattributed = append(a.Unattributed, u)
	}
	return nil
}

// forwards retraces each hop's way through the middleboxes, in its last window.
func (r *reading) forwards(hops []shard.Hop) []api.Forward {
	list := []api.Forward{}
	for _, h := range hops {
		port := h.Key.Port()
		for i := range h.Via.Len() {
			next := r.question.Callee
			if i+1 < h.Via.Len() {
				next = h.Via.At(i + 1)
			}
			f := r.forward(h.Via.At(i), port, next, h.Last)
			if port = f.BackendPort; !slices.Contains(list, f) {
				list = append(list, f)
			}
		}
	}
	return list
}

// forward says why a middlebox's port led to next. The port is 0 if it is not known.
func (r *reading) forward(middlebox hop.ServiceID, port uint16, next hop.ServiceID, w hop.Window) api.Forward {
	f := api.Forward{Middlebox: r.names[middlebox], Port: port, Backend: r.names[next], Evidence: api.ByProxy}
	spans := r.table.RouteHistory(middlebox, w.Start(), w.End())
	for i, s := range spans {
		whole := s.From <= w.Start() && (i+1 == len(spans) || spans[i+1].Port != s.Port)
		if whole && s.Backend == next && s.Backend != hop.Unattributed && (port == 0 || s.Port == port) {
			f.Port, f.BackendPort, f.Evidence, f.Since = s.Port, s.BackendPort, api.ByRoute, s.From.UTC()
			break
		}
	}
	return f
}
