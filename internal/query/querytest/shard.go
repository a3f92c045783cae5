package querytest

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

func (s *Shard) read(q shard.Question) shard.Part {
	if q.Kind == shard.Graph {
		return s.readGraph(q)
	}
	return s.readRows(q, false)
}

func (s *Shard) readRows(q shard.Question, graph bool) shard.Part {
	p := shard.Part{
		AsOf: s.AsOf, Settled: min(q.Settled, s.Settled.Window()), Final: min(q.Final, s.Final.Window()),
		HistoryStart: s.HistoryStart.Window(), Points: make([]hop.Count, q.Points()), PairPoints: make([]hop.Count, q.Points()*(len(q.Pairs)+len(q.Ways))),
		SetAside: slices.Clone(s.SetAside), Passed: slices.Clone(s.Passed),
	}
	rows := slices.Clone(s.Rows)
	for i := 0; i < len(rows) && !q.Targets && q.Kind != shard.Series; i++ {
		rows[i].Target = ""
	}
	slices.SortStableFunc(rows, func(a, b Row) int { return a.Compare(&b.Edge) })
	for _, row := range rows {
		w := row.First
		if w < q.From-shard.LookBack || w >= q.To {
			continue
		}
		if row.Relay && !q.AllCallees() && q.AsksCallee(row.Pair.Callee()) && q.AllCallers() {
			p.Relayers, p.Relayed = append(p.Relayers, row.Pair.Caller()), append(p.Relayed, row.Pair)
		}
		switch {
		case w >= p.Settled || row.Late || !reaches(q, row):
		case row.Relay:
			p.VouchedRelays = append(p.VouchedRelays, row.Way())
		default:
			p.Vouched = append(p.Vouched, row.Way())
		}
		if q.Recent != 0 && w >= q.Recent {
			row.Recent = row.Count
		}
		row.Total = row.In(w)
		if w >= p.Final {
			row.Provisional = row.Flows
		}
		if w >= p.Settled {
			row.Open = row.Flows
		}
		if w >= q.From {
			count(&p, q, row)
		} else if q.Quiet {
			sight(&p, q, row)
		}
	}
	slices.Sort(p.Relayed)
	p.Earlier = slices.DeleteFunc(p.Earlier, func(s shard.Sighting) bool {
		return slices.ContainsFunc(slices.Concat(p.Edges, p.Through), func(e shard.Edge) bool {
			return e.Pair == s.Pair && (!graph || s.Via == "" || e.Via == s.Via)
		})
	})
	return p
}

// reaches reports whether a row ends at, or passes through, a callee that is asked about.
func reaches(q shard.Question, row Row) bool {
	return collapse.Filter{Callee: q.Callee, Callees: q.Callees, Through: !q.Ends}.MatchesPath(collapse.Path{Callee: row.Pair.Callee(), Via: row.Via})
}

// sight notes a row from the hour before. QuietCallers merges a pair's sightings, and
// drops those of pairs that have an edge.
func sight(p *shard.Part, q shard.Question, row Row) {
	list := &p.Earlier
	if row.Relay {
		list = &p.EarlierRelays
	}
	if q.AsksCaller(row.Pair.Caller()) && reaches(q, row) && !row.Late {
		*list = append(*list, shard.Sighting{Pair: row.Pair, Via: row.Via, Last: row.Last, Confirmed: row.First < p.Settled})
	}
}

func (s *Shard) readGraph(q shard.Question) shard.Part {
	q.Kind = shard.Edges
	p := s.readRows(q, true)
	p.Links = shard.LinksOf(slices.DeleteFunc(slices.Concat(p.Edges, p.Relays), func(e shard.Edge) bool { return e.Via != "" }))
	for _, w := range slices.Concat(p.Vouched, p.VouchedRelays) {
		if w.Via == "" {
			p.Links = append(p.Links, shard.LinksOf([]shard.Edge{{Pair: w.Pair, Relay: w.Relay, Confirmed: true}})...)
		}
	}
	slices.SortFunc(p.Links, func(a, b shard.Link) int { return cmp.Compare(a.Callee, b.Callee) })
	p.Edges, p.Relays, p.VouchedRelays = slices.DeleteFunc(p.Edges, func(e shard.Edge) bool { return e.Via == "" }), nil, nil
	return p
}

// count adds a row of the range to the list that the question has for it.
func count(p *shard.Part, q shard.Question, row Row) {
	caller, callee := row.Pair.Caller(), row.Pair.Callee()
	if p.Totals.Flows += row.Flows; caller == hop.Unattributed || callee == hop.Unattributed {
		p.Totals.Unattributed += row.Flows
	}
	switch {
	case !q.AsksCaller(caller):
	case q.Kind == shard.Series:
		countPoint(p, q, row)
	case q.Kind == shard.Hops && row.Via != "" && q.AsksCallee(row.Via.At(0)):
		p.Hops = append(p.Hops, shard.Hop{Key: row.firstHop, Via: row.Via, Counts: row.Counts})
	case !q.AsksCallee(callee):
		if q.Kind == shard.Edges && reaches(q, row) {
			p.Through = add(p.Through, row.Edge)
		}
	case q.Kind == shard.Hops || q.Kind == shard.Sources:
		p.Hops = append(p.Hops, shard.Hop{Key: row.firstHop, Via: row.Via, Counts: row.Counts})
	case row.Late:
		p.Late = add(p.Late, row.Edge)
	case row.Relay:
		p.Relays = add(p.Relays, row.Edge)
	case q.Kind == shard.Edges || row.Unresolved:
		p.Edges = add(p.Edges, row.Edge)
	}
}

func countPoint(p *shard.Part, q shard.Question, row Row) {
	if row.Late || !reaches(q, row) {
		return
	}
	point := int(row.First/q.Step - q.From/q.Step)
	for at, way := range q.Ways {
		if way == row.Way() {
			sum := &p.PairPoints[(len(q.Pairs)+at)*q.Points()+point]
			*sum = sum.Plus(row.Count)
		}
	}
	if row.Relay {
		return
	}
	p.Points[point] = p.Points[point].Plus(row.Count)
	if at := slices.Index(q.Pairs, row.Pair); at >= 0 {
		sum := &p.PairPoints[at*q.Points()+point]
		*sum = sum.Plus(row.Count)
	}
}

// FirstHop returns the hop that starts a row. Middleboxes listen on port 443.
func FirstHop(row Row) hop.Key {
	callee := hop.NewParty(row.Pair.Callee(), hop.Plain)
	if row.Via.Len() > 0 {
		callee = hop.NewParty(row.Via.At(0), hop.Gateway)
	}
	return hop.NewKey(hop.NewParty(row.Pair.Caller(), hop.Plain), callee, 443)
}

func add(sorted []shard.Edge, e shard.Edge) []shard.Edge {
	if last := len(sorted) - 1; last >= 0 && sorted[last].Compare(&e) == 0 {
		sorted[last].Add(e.Counts)
		return sorted
	}
	return append(sorted, e)
}
