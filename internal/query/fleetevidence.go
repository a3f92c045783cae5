package query

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/query/search"
)

// Raw flows and the index of names stay in their regions. Each region answers for its own, and this file joins the answers.

// EvidenceWanted asks for so many samples of a request's edges, and for their whole breakdown unless By is empty.
type EvidenceWanted struct {
	Samples int
	By      api.By
}

// A Search asks for a region's own services.
type Search struct {
	Typed string
	Limit int
}

// addEvidence explains the edges between two names once for each pair of regions, so that each has its hint.
func (s *sharer) addEvidence(p plan, done func(*reading)) {
	s.readWithLogs(p, func(r *reading) {
		plans := []plan{p}
		if !p.empty && s.share.Callers.Members == nil && s.share.Callees.Members == nil {
			var pairs []shard.Pair
			for _, e := range slices.Concat(r.edges(nil), r.relays(), r.logs.rows(false), r.logs.rows(true)) {
				pairs = append(pairs, shard.NewPair(e.Pair.Caller(), r.reached(e.Pair, e.Via)))
			}
			for i, pair := range union([][]shard.Pair{pairs}) {
				plans = append(plans[:i], p.between(ends{[]hop.ServiceID{pair.Caller()}, []hop.ServiceID{pair.Callee()}}))
			}
		}
		s.share.Evidence = make([]api.ExplainAnswer, len(plans))
		s.gather(len(plans), func(i int, finish func()) {
			s.explain(plans[i], Filter{Limit: min(max(1, s.req.Evidence.Samples), MaxSamples)}, s.req.Evidence.By, 0, func(a *api.ExplainAnswer, _ *api.Error) {
				s.share.Evidence[i] = locateEvidence(s.regions, a)
				finish()
			})
		}, func() { done(r) })
	})
}

// locateEvidence returns what an explanation has beyond an answer about edges, with the fleet's names.
func locateEvidence(regions *control.Regions, a *api.ExplainAnswer) api.ExplainAnswer {
	locate := func(names ...*string) {
		for _, name := range names {
			_, *name = regions.Locate(*name)
		}
	}
	for i := range a.Forwards {
		locate(&a.Forwards[i].Middlebox, &a.Forwards[i].Backend)
	}
	for i := range a.Samples {
		s := &a.Samples[i]
		s.Region = regions.Name
		locateHolder(regions, &s.SrcHolder, s.Src.Addr())
		locateHolder(regions, &s.DstHolder, s.Dst.Addr())
	}
	if h := a.Hint; h != nil {
		for i := range h.Via {
			locate(&h.Via[i])
		}
		for i := range h.Addresses {
			locate(&h.Addresses[i].Service)
		}
	}
	evidence := api.ExplainAnswer{Hint: a.Hint, Breakdown: a.Breakdown, RequestBreakdown: a.RequestBreakdown, Forwards: a.Forwards, Samples: a.Samples, Unattributed: a.Unattributed}
	evidence.Warnings = slices.DeleteFunc(a.Warnings, func(w api.Warning) bool { return w.Code != api.WarnSamplesMissing })
	return evidence
}

// withholdSamples keeps raw flows in their region. What is summed from them may leave.
func withholdSamples(a *api.ExplainAnswer) {
	if len(a.Samples) > 0 {
		a.Samples, a.Warnings = nil, append(a.Warnings, api.Warning{Code: api.WarnSamplesMissing, Message: "Raw flows stay in the region that took them. Ask one of its nodes for samples."})
	}
}

// explainFleet is explain for a plan about the fleet.
func (e *Engine) explainFleet(p plan, f Filter, by api.By, shares int, done func(*api.ExplainAnswer, *api.Error)) {
	var (
		edges   *api.EdgesAnswer
		refusal *api.Error
		replies []reply
	)
	req := p.request()
	req.Evidence, f.Limit = &EvidenceWanted{f.Limit, by}, api.DefaultLimit
	e.gather(2, func(i int, finish func()) {
		if i == 0 {
			e.askRegions(&p, req, func(all []reply) { replies = all; finish() })
		} else {
			e.Edges(EdgeFilter{Filter: f}, func(a *api.EdgesAnswer, err *api.Error) { edges, refusal = a, err; finish() })
		}
	}, func() {
		if refusal != nil {
			done(nil, refusal)
			return
		}
		a := &api.ExplainAnswer{
			Coverage: edges.Coverage, Edges: edges.Edges, Relays: edges.Relays, Failures: edges.Failures, PossibleCallers: edges.PossibleCallers, Suggestions: edges.Suggestions,
		}
		joinEvidence(a, replies, req.Evidence.Samples, shares)
		done(a, nil)
	})
}

func joinEvidence(a *api.ExplainAnswer, replies []reply, samples, shares int) {
	w := warnings(a.Warnings)
	if err := lacking(replies); err != nil && !a.Partial {
		w.add(api.WarnSamplesMissing, "Some raw flows could not be read: %v.", err)
	}
	for _, reply := range replies {
		for i := 0; reply.share != nil && i < len(reply.share.Evidence); i++ {
			more := &reply.share.Evidence[i]
			a.Samples, a.Forwards = append(a.Samples, more.Samples...), append(a.Forwards, more.Forwards...)
			a.Unattributed, a.Breakdown = append(a.Unattributed, more.Unattributed...), joinBreakdowns(a.Breakdown, more.Breakdown)
			a.RequestBreakdown = joinBreakdowns(a.RequestBreakdown, more.RequestBreakdown)
			if more.Hint != nil && slices.ContainsFunc(a.Edges, func(e api.Edge) bool { return !e.Confirmed && e.Likely == more.Hint.Likely }) {
				a.Hint = cmp.Or(a.Hint, more.Hint)
			}
		}
	}
	w = append(w, regionalWarnings(replies, func(s *Share) (list []api.Warning) {
		for i := range s.Evidence {
			list = append(list, s.Evidence[i].Warnings...)
		}
		return list
	})...)
	a.Warnings = w
	slices.SortStableFunc(a.Samples, func(x, y api.Sample) int { return y.Time.Compare(x.Time) })
	slices.SortStableFunc(a.Unattributed, func(x, y api.UnownedAddress) int { return cmp.Compare(y.Samples, x.Samples) })
	a.Samples, a.Unattributed, a.Forwards = head(a.Samples, samples), head(a.Unattributed, samples), head(distinct(a.Forwards), 0)
	for _, b := range [...]*api.Breakdown{a.Breakdown, a.RequestBreakdown} {
		if b != nil {
			b.TotalCallers, b.TotalCallees = len(b.Callers), len(b.Callees)
			b.Callers, b.Callees = head(b.Callers, shares), head(b.Callees, shares)
		}
	}
}

func joinBreakdowns(sum, more *api.Breakdown) *api.Breakdown {
	if sum == nil || more == nil {
		return cmp.Or(sum, more)
	}
	addTotals(sum, more)
	addTotals(&sum.Logged, &more.Logged)
	if sum.From.IsZero() || !more.From.IsZero() && more.From.Before(sum.From) {
		sum.From = more.From
	}
	if more.To.After(sum.To) {
		sum.To = more.To
	}
	sum.Callers, sum.Callees = joinShares(sum.Callers, more.Callers), joinShares(sum.Callees, more.Callees)
	return sum
}

func joinShares(a, b []api.Share) []api.Share {
	sums := map[[3]string]api.Share{}
	for _, s := range slices.Concat(a, b) {
		key := [3]string{s.Key, s.Name, s.Network}
		was := sums[key]
		addTotals(&s.Logged, &was.Logged)
		if addTotals(&s, &was); was.LastSeen.After(s.LastSeen) {
			s.LastSeen = was.LastSeen
		}
		sums[key] = s
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b api.Share) int {
		return cmp.Or(cmp.Compare(b.Flows, a.Flows), cmp.Compare(b.Requests, a.Requests), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Network, b.Network), cmp.Compare(a.Name, b.Name))
	})
}

// SearchServices answers GET /v1/services, for the fleet if this is a region. If the limit cuts
// several regions' lists short, the total is the least that it can be.
func (e *Engine) SearchServices(typed string, limit int, done func(*api.ServicesAnswer, *api.Error)) {
	p, _ := e.plan(shard.Hops, Filter{}) // The default range is never refused.
	if p.fleet == nil {
		done(e.Services(typed, limit), nil)
		return
	}
	e.askRegions(&p, &Request{Search: &Search{typed, limit}}, func(replies []reply) {
		a := &api.ServicesAnswer{Services: []api.Service{}, Suggestions: []string{}}
		var all []api.Service
		var names []search.Name
		at := map[string]int{}
		for i, reply := range replies {
			if reply.share == nil || reply.share.Found == nil {
				replies[i].share = nil
				continue
			}
			found := reply.share.Found
			a.Total, a.Suggestions = max(a.Total, found.Total), distinct(append(a.Suggestions, found.Suggestions...))
			for _, s := range found.Services {
				if n, has := at[s.Name]; !has {
					at[s.Name], names, all = len(all), append(names, search.Name{ID: hop.ServiceID(len(all)), Name: s.Name}), append(all, s)
				} else if s.Role != api.RoleService {
					all[n] = s
				}
			}
		}
		best, _ := new(search.Index).With(nil, names, func(id hop.ServiceID) string { return all[id].Name }).Find(typed, limit)
		for _, n := range best {
			a.Services, a.Suggestions = append(a.Services, all[n.ID]), a.Suggestions[:0]
		}
		w := warnings{}
		if err := lacking(replies); err != nil {
			w.add(api.WarnPartial, "Some services may be missing: %v.", err)
		}
		w = append(w, regionalWarnings(replies, func(s *Share) []api.Warning { return s.Found.Warnings })...)
		a.Total, a.Warnings = max(a.Total, len(all)), w
		done(a, nil)
	})
}

// addTotals adds each count of one struct to another's.
func addTotals[T any](sum, more *T) {
	to, from := reflect.ValueOf(sum).Elem(), reflect.ValueOf(more).Elem()
	for i := range to.NumField() {
		if field := to.Field(i); field.CanInt() {
			field.SetInt(field.Int() + from.Field(i).Int())
		}
	}
}
