package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Hops answers GET /v1/hops.
func (e *Engine) Hops(f Filter, done func(*api.HopsAnswer, *api.Error)) {
	p, refusal := e.plan(shard.Hops, f)
	if refusal != nil {
		done(nil, refusal)
		return
	}
	if q := &p.question; p.view != nil && f.Match == "" && p.view.Layout.Since(q.To-1) <= q.From { // In two eras, a hop has two homes.
		q.Limit = f.Limit
	}
	e.readHops(p, func(r *reading) {
		hops := mergeHops(collect(r.parts, func(p *shard.Part) []shard.Hop { return p.Hops }))
		late := mergeHops(collect(r.parts, func(p *shard.Part) []shard.Hop { return p.LateHops }))
		m := r.matcher()
		matches := func(h hopRow) bool { return m.path(h.pair, "") }
		hops, late = matching(m, hops, matches), matching(m, late, matches)
		a := &api.HopsAnswer{
			Coverage: e.coverage(r), Total: len(hops), Hops: r.listHops(hops, f.Limit), Late: []api.LateHop{}, TotalLate: len(late), Suggestions: e.suggestions(r),
		}
		var unattributed int64
		shared := len(a.Warnings)
		for i := range r.parts {
			u := &r.parts[i].Unlisted
			a.Total, a.Flows, a.Failed, unattributed = a.Total+int(u.Hops), a.Flows+u.Flows, a.Failed+u.Failed, unattributed+u.Unattributed
		}
		for _, h := range hops {
			a.Flows += h.Flows
			a.Failed += h.Failed
			if h.pair.Caller() == hop.Unattributed || h.pair.Callee() == hop.Unattributed {
				unattributed += h.Flows
			}
		}
		a.Warnings = r.appendOwnShare(a.Warnings, unattributed, a.Flows)
		if a.Total == 0 {
			a.Warnings = r.appendPending(a.Warnings)
		}
		for _, h := range r.listHops(late, f.Limit) {
			a.Late = append(a.Late, api.LateHop{Caller: h.Caller, Callee: h.Callee, Via: []string{}, Port: h.Port, Flows: h.Flows, Failed: h.Failed})
		}
		if q := &r.question; q.AllCallers() && q.AllCallees() && r.totals.Flows > 0 { // To read every edge as well would double the cost.
			done(a, nil)
			return
		}
		p := r.plan
		p.question.Kind, p.question.Limit, p.question.Whole = shard.Edges, 0, nil
		e.readMore(r, []plan{p}, func(edges *reading) {
			own := a.Warnings[shared:]
			a.Coverage, a.Hops = e.coverage(r), r.listHops(hops, f.Limit) // If this read was partial, no row is final.
			a.Warnings = r.appendUncounted(append(a.Warnings, own...), edges.uncounted(nil), a.Total == 0)
			done(a, nil)
		})
	})
}

// readHops reads parts that have all rows of the first hops. A service that has had several
// roles has a row for each, perhaps in different shards, so those are asked for whole.
func (e *Engine) readHops(p plan, done func(*reading)) {
	e.read(p, func(r *reading) {
		whole := slices.Clone(p.question.Whole)
		parties := union(collect(r.parts, func(p *shard.Part) []hop.Party { return p.Parties }))
		for i := 1; i < len(parties); i++ {
			if s := parties[i].Service(); s == parties[i-1].Service() {
				whole = append(whole, s)
			}
		}
		if whole = union([][]hop.ServiceID{whole}); len(whole) == len(p.question.Whole) {
			done(r)
			return
		}
		p.question.Whole = whole
		e.readHops(p, done)
	})
}

// A hopRow is a hop without its ends' roles, which answers don't show.
type hopRow struct {
	pair shard.Pair
	port uint16
	shard.Counts
}

func mergeHops(lists [][]shard.Hop) []hopRow {
	var rows []hopRow
	for _, list := range lists {
		rows = slices.Grow(rows, len(list))
		for _, h := range list {
			rows = append(rows, hopRow{shard.NewPair(h.Key.Caller().Service(), h.Key.Callee().Service()), h.Key.Port(), h.Counts})
		}
	}
	slices.SortFunc(rows, func(a, b hopRow) int { return cmp.Or(cmp.Compare(a.pair, b.pair), cmp.Compare(a.port, b.port)) })
	merged := rows[:0]
	for _, row := range rows {
		if last := len(merged) - 1; last >= 0 && merged[last].pair == row.pair && merged[last].port == row.port {
			merged[last].Add(row.Counts)
		} else {
			merged = append(merged, row)
		}
	}
	return merged
}

func (r *reading) listHops(hops []hopRow, limit int) []api.Hop {
	ranks := heaviest(len(hops), limit, func(i int) int64 { return hops[i].Flows }, func(i, j int) int {
		return cmp.Or(r.comparePairs(hops[i].pair, hops[j].pair), cmp.Compare(hops[i].port, hops[j].port))
	})
	list := make([]api.Hop, len(ranks))
	for i, rank := range ranks {
		h := &hops[rank.row]
		list[i] = api.Hop{
			Caller: r.names.Name(h.pair.Caller()), Callee: r.names.Name(h.pair.Callee()), Port: h.port,
			Flows: h.Flows, Failed: h.Failed, Provisional: r.provisional(h.Counts) > 0, Regions: r.merged.regionsOfHop(h),
		}
	}
	return list
}
