package query

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/join"
)

// breakdown sums the logs' shares of the flows on some hops.
func (r *reading) breakdown(by api.By, found *join.Shares, hops []shard.Hop, limit int) (*api.Breakdown, error) {
	b := &api.Breakdown{By: by, Flows: found.Flows, Failed: found.Failed}
	for _, h := range hops {
		b.EdgeFlows += h.Flows
	}
	if r.final() < r.question.To {
		b.EdgeFlows = max(b.EdgeFlows, b.Flows) // The logs were read last.
	}
	if found.Flows > 0 {
		b.From, b.To = found.First.UTC(), found.Last.UTC()
	}
	callers, callees := sumShares(found.List, false), sumShares(found.List, true)
	b.TotalCallers, b.TotalCallees = len(callers), len(callees)
	var callersErr, calleesErr error
	b.Callers, callersErr = r.listShares(head(callers, limit), by == api.ByAddress && r.question.Caller == hop.Unattributed)
	b.Callees, calleesErr = r.listShares(head(callees, limit), by == api.ByAddress && r.question.Callee == hop.Unattributed)
	return b, cmp.Or(callersErr, calleesErr)
}

// sumShares returns those of one end, busiest first.
func sumShares(shares []join.Share, callee bool) []join.Share {
	sums := map[join.ShareKey]join.Share{}
	for _, s := range shares {
		if s.Callee == callee {
			was := sums[s.ShareKey]
			s.Flows, s.Failed, s.Last = s.Flows+was.Flows, s.Failed+was.Failed, max(s.Last, was.Last)
			sums[s.ShareKey] = s
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b join.Share) int {
		return cmp.Or(cmp.Compare(b.Flows, a.Flows), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Network, b.Network), cmp.Compare(a.Name, b.Name))
	})
}

// listShares gives each of some unowned addresses the reason that held at its last flow.
func (r *reading) listShares(shares []join.Share, unowned bool) ([]api.Share, error) {
	list := make([]api.Share, len(shares))
	var failure error
	for i, s := range shares {
		list[i] = api.Share{Key: s.Key, Name: s.Name, Network: s.Network, Flows: s.Flows, Failed: s.Failed, LastSeen: s.Last.UTC()}
		if ip, err := netip.ParseAddr(s.Key); unowned && err == nil {
			h, err := r.table.Holder(Address{ip, s.Network}.in(r.table), s.Last)
			list[i].Reason, failure = reasons[h.Reason], cmp.Or(failure, err)
		}
	}
	return list, failure
}

// breakRequestsDown gives an answer the breakdown of its requests, if by is given and it has any.
func (e *Engine) breakRequestsDown(r *reading, a *api.ExplainAnswer, by api.By, limit int, done func()) {
	if by == "" || r.logs.empty() {
		done()
		return
	}
	rows := slices.Concat(r.logs.edges, r.logs.relays)
	all := sumRows(rows)
	q := join.SampleQuery{By: by, From: all.First.Start(), To: all.Last.End()}
	for _, row := range rows {
		way := join.LoggedPath{Client: row.Pair.Caller(), Backend: row.Pair.Callee(), Middlebox: hop.NoMiddlebox}
		if row.Via != "" {
			way.Middlebox = hop.NewParty(row.Via.At(0), hop.Plain)
		}
		if row.Via.Len() <= 1 {
			q.Logged = append(q.Logged, way)
		}
	}
	describe := func(found join.Samples, err error) {
		b, failure := r.breakdown(by, &found.Shares, []shard.Hop{{Counts: all}}, limit)
		b.Logged, b.EdgeRequests, b.Flows, b.Failed, b.EdgeFlows = api.Logged{Requests: b.Flows, Errors: b.Failed}, b.EdgeFlows, 0, 0, 0
		for _, shares := range [...][]api.Share{b.Callers, b.Callees} {
			for i, s := range shares {
				shares[i].Logged, shares[i].Flows, shares[i].Failed = api.Logged{Requests: s.Flows, Errors: s.Failed}, 0, 0
			}
		}
		if a.RequestBreakdown, err = b, cmp.Or(err, failure); err != nil {
			a.Warnings = appendSampleWarning(a.Warnings, found, false, err)
		}
		done()
	}
	if len(q.Logged) == 0 {
		describe(join.Samples{}, nil)
		return
	}
	e.cfg.Node.Sample(q, func(found join.Samples, err error) { e.cfg.Resume(func() { describe(found, err) }) })
}
