package query

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/lease"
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
	e.ExplainBy(f, "", 0, done)
}

// ExplainBy adds a breakdown, unless by is empty. Each of its lists has so many shares, or all for zero.
func (e *Engine) ExplainBy(f Filter, by api.By, shares int, done func(*api.ExplainAnswer, *api.Error)) {
	p, refusal := e.plan(shard.Edges, f)
	if refusal != nil {
		done(nil, refusal)
		return
	}
	if p.fleet != nil {
		e.explainFleet(p, f, by, shares, done)
	} else {
		e.explain(p, f, by, shares, done)
	}
}

func (e *Engine) explain(p plan, f Filter, by api.By, shares int, done func(*api.ExplainAnswer, *api.Error)) {
	p.explains = true
	e.readWithHints(p, func(r *reading) {
		edges, relays := r.edges(nil), r.relays()
		e.findStops(r, func(stopped []*stops) {
			e.findVerdicts(r, edges, relays, stopped, func() {
				a := &api.ExplainAnswer{
					Edges: r.listEdges(r.logs.withLogged(edges, false), nil, api.DefaultLimit), Samples: []api.Sample{}, Unattributed: []api.UnownedAddress{},
					Suggestions: e.suggestions(r), Hint: r.hint(edges, f.Limit), Relays: r.listRelays(r.logs.withLogged(relays, true), api.DefaultLimit),
				}
				e.explainSamples(r, a, edges, r.sampleQuery(f.Limit, by), f.Limit, shares, func(sampled warnings) {
					uncounted := r.uncounted(stopped)
					a.PossibleCallers, _ = r.listByLikelihood(uncounted, stopped, api.DefaultLimit)
					a.Failures, a.Coverage = r.listFailures("", api.DefaultLimit), e.coverage(r)
					a.Warnings = append(r.appendUncounted(a.Warnings, uncounted, len(edges) == 0), sampled...)
					if len(edges)+len(relays) == 0 {
						a.Warnings = r.appendPending(appendOnlyPossible(a.Warnings, a.PossibleCallers))
					}
					e.breakRequestsDown(r, a, by, shares, func() { done(a, nil) })
				})
			})
		})
	})
}

// explainSamples gives an answer its forwards, its samples and its breakdown. With no flows between the pair, the
// samples are of the calls that were rejected on the way, or else of the witnesses and undirected flows.
func (e *Engine) explainSamples(r *reading, a *api.ExplainAnswer, edges []shard.Edge, q join.SampleQuery, limit, shares int, done func(warnings)) {
	var virtualIPs ends
	for i := 0; i < len(r.rejected) && len(edges)+len(a.Relays) == 0; i++ {
		if at := virtualIPOf(&r.rejected[i]); r.question.AsksCaller(at.Caller()) {
			virtualIPs.add(at)
		}
	}
	first, rejected := r.plan, len(virtualIPs.callees) > 0
	if rejected {
		first = r.between(virtualIPs)
	}
	first.question.Kind = shard.Sources
	q.Uncounted = !rejected && len(edges)+len(a.Relays) == 0 && len(r.unmatchedCallers()) > 0
	if len(edges) == 0 && !q.Uncounted && !rejected {
		first.question.Kind = shard.Hops // A relay has samples too.
	}
	e.readSources(r, first, rejected, func(sources *reading, hops []shard.Hop) {
		if a.Forwards = []api.Forward{}; !rejected {
			a.Forwards = r.forwards(hops, edges)
		}
		e.findPeriods(r, first, hops, func(periods []shard.Hop) {
			if rejected {
				periods = r.meantForCallees(periods)
			}
			if q.Uncounted {
				q.By, periods = "", slices.Concat(collect(sources.parts, func(p *shard.Part) []shard.Hop { return p.UnmatchedHops })...)
			}
			e.sample(periods, q, func(found join.Samples, err error) {
				if err == nil {
					err = r.describeSamples(a, found.Flows, limit)
				}
				if err == nil && q.By != "" {
					a.Breakdown, err = r.breakdown(q.By, &found.Shares, hops, shares)
				}
				if len(hops) == 0 && !q.Uncounted {
					done(nil)
					return
				}
				done(appendSampleWarning(nil, found, len(a.Samples) < limit, err))
			})
		})
	})
}

// readSources passes on a plan's reading and its hops. Rejected ones are cut wherever their port changed its way, and only those for the callees stay.
func (e *Engine) readSources(r *reading, p plan, rejected bool, done func(*reading, []shard.Hop)) {
	e.readMore(r, []plan{p}, func(sources *reading) {
		hops := sources.hops()
		if !rejected {
			done(sources, hops)
			return
		}
		finder, starts := r.newTargetFinder(), map[hop.Window]bool{}
		for _, h := range hops {
			for _, period := range finder.periodsOf(endpointOf(h)) {
				starts[period.from] = true
			}
		}
		if len(starts) < 2 || len(starts) > maxPieces {
			done(sources, r.meantForCallees(hops))
			return
		}
		var pieces []plan
		cuts := append(slices.Sorted(maps.Keys(starts)), p.question.To)
		for i, to := range cuts[1:] {
			pieces = append(pieces, p.during(windowInterval{cuts[i], to}))
		}
		e.readMore(r, pieces, func(cut *reading) { done(sources, r.meantForCallees(cut.hops())) })
	})
}

func endpointOf(h shard.Hop) collapse.Endpoint {
	return collapse.Endpoint{Party: h.Key.Callee(), Port: h.Key.Port()}
}

// meantForCallees leaves out the hops into ports that, in their time, led only to other services.
func (r *reading) meantForCallees(hops []shard.Hop) []shard.Hop {
	finder := r.newTargetFinder()
	return slices.DeleteFunc(slices.Clone(hops), func(h shard.Hop) bool {
		periods := finder.periodsOf(endpointOf(h))
		return (h.Via == "" || len(periods) > 0) && !slices.ContainsFunc(periods, func(p targetInterval) bool {
			return p.from <= h.Last && h.First < p.to && slices.ContainsFunc(p.joined().intendedPaths, r.asksAbout)
		})
	})
}

func (r *reading) sampleQuery(limit int, by api.By) join.SampleQuery {
	if r.question.Caller == hop.Unattributed || r.question.Callee == hop.Unattributed {
		limit = unownedSamples
	}
	return join.SampleQuery{Limit: limit, By: by}
}

// sample completes a query with some hops and their windows, and asks it.
func (e *Engine) sample(hops []shard.Hop, q join.SampleQuery, done func(join.Samples, error)) {
	if len(hops) == 0 {
		done(join.Samples{}, nil)
		return
	}
	q.From, q.During = hop.Forever, map[hop.Key][]join.Period{}
	for _, h := range hops {
		q.Hops, q.From, q.To = append(q.Hops, h.Key), min(q.From, h.First.Start()), max(q.To, h.Last.End())
		// In other windows, the same hop may have led elsewhere.
		if during := q.During[h.Key]; len(during) > 0 && during[len(during)-1].Until == h.First.Start() {
			during[len(during)-1].Until = h.Last.End()
		} else {
			q.During[h.Key] = append(during, join.Period{From: h.First.Start(), Until: h.Last.End()})
		}
	}
	slices.Sort(q.Hops)
	q.Hops = slices.Compact(q.Hops)
	e.cfg.Node.Sample(q, func(found join.Samples, err error) {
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
	for _, s := range head(samples, limit) {
		from, to := endsOf(&s)
		src, srcErr := r.table.Holder(from.in(r.table), hop.Time(s.Flow.Time))
		dst, dstErr := r.table.Holder(to.in(r.table), hop.Time(s.Flow.Time))
		if err := cmp.Or(srcErr, dstErr); err != nil {
			return err
		}
		a.Samples = append(a.Samples, api.Sample{
			Flow: s.Flow.API(), Source: s.Source, SrcHolder: describeHolder(src, from.Network), DstHolder: describeHolder(dst, to.Network),
		})
	}
	unowned, err := r.busiestUnowned(samples, limit)
	a.Unattributed = append(a.Unattributed, unowned...)
	return err
}

func endsOf(s *join.Sample) (src, dst Address) {
	return Address{s.Flow.Src.Netip(), s.SrcNetwork}, Address{s.Flow.Dst.Netip(), s.DstNetwork}
}

// busiestUnowned lists the addresses at the samples' unattributed ends. Finding a reason
// may read the whole lease archive, so it ranks them first.
func (r *reading) busiestUnowned(samples []join.Sample, limit int) ([]api.UnownedAddress, error) {
	seen := unownedEnds(samples)
	var list []api.UnownedAddress
	for _, addr := range head(slices.SortedFunc(maps.Keys(seen), func(a, b Address) int {
		return cmp.Or(cmp.Compare(len(seen[b]), len(seen[a])), a.IP.Compare(b.IP), cmp.Compare(a.Network, b.Network))
	}), limit) {
		var h lease.Holder
		counts := map[api.Reason]int{}
		for _, at := range seen[addr] {
			if at < h.From || at >= h.Until {
				var err error
				if h, err = r.table.Holder(addr.in(r.table), at); err != nil {
					return nil, err
				}
			}
			if h.Reason != lease.Owned { // A lease may have come since the search.
				counts[reasons[h.Reason]]++
			}
		}
		for _, reason := range slices.Sorted(maps.Keys(counts)) {
			list = append(list, api.UnownedAddress{Address: addr.IP, Network: addr.Network, Reason: reason, Samples: counts[reason]})
		}
	}
	slices.SortStableFunc(list, func(a, b api.UnownedAddress) int { return cmp.Compare(b.Samples, a.Samples) })
	return head(list, limit), nil
}

// unownedEnds returns the times at which each address was an unattributed end.
func unownedEnds(samples []join.Sample) map[Address][]hop.Time {
	seen := map[Address][]hop.Time{}
	for _, s := range samples {
		add := func(party hop.Party, addr Address) {
			if party.Service() == hop.Unattributed {
				seen[addr] = append(seen[addr], hop.Time(s.Flow.Time))
			}
		}
		src, dst := endsOf(&s)
		add(s.Hop.Caller(), src)
		add(s.Hop.Callee(), dst)
	}
	return seen
}

// forwards retraces each hop's way through the middleboxes, in its last window.
func (r *reading) forwards(hops []shard.Hop, edges []shard.Edge) []api.Forward {
	list := []api.Forward{}
	for _, h := range hops {
		port := h.Key.Port()
		for i := 0; i < h.Via.Len() && !r.question.AsksCallee(h.Via.At(i)); i++ {
			var f api.Forward
			if i+1 < h.Via.Len() {
				f = r.forward(h.Via.At(i), port, h.Via.At(i+1), h.Last)
			} else if f = r.lastForward(h, port, edges); f.Backend == "" {
				break
			}
			if port = f.BackendPort; !slices.Contains(list, f) {
				list = append(list, f)
			}
		}
	}
	return list
}

// lastForward explains a hop's step to the callee. A hop does not say which of a group's services
// that is, so it is the one that a route names, or else the only one reached that way, or none.
func (r *reading) lastForward(h shard.Hop, port uint16, edges []shard.Edge) api.Forward {
	middlebox := h.Via.At(h.Via.Len() - 1)
	if r.question.Callee != shard.Any {
		return r.forward(middlebox, port, r.question.Callee, h.Last)
	}
	var found []api.Forward
	for i := range edges {
		if e := &edges[i]; e.Via == h.Via && e.Pair.Caller() == h.Key.Caller().Service() && r.question.AsksCallee(e.Pair.Callee()) {
			f := r.forward(middlebox, port, e.Pair.Callee(), h.Last)
			if f.Evidence == api.ByRoute {
				return f
			}
			found = append(found, f)
		}
	}
	if len(found) != 1 {
		return api.Forward{}
	}
	return found[0]
}

// forward says why a middlebox's port led to next. The port is 0 if it is not known.
func (r *reading) forward(middlebox hop.ServiceID, port uint16, next hop.ServiceID, w hop.Window) api.Forward {
	f := api.Forward{Middlebox: r.names.Name(middlebox), Port: port, Backend: r.names.Name(next), Evidence: api.ByProxy}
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
