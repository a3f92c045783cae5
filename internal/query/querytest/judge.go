package querytest

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/judge"
	"github.com/leasemap/leasemap/internal/outage/observe"
)

// Outages implements query.Node. Unless the node has Records, the real judge runs over all its rows.
func (n *Node) Outages(need judge.Need, done func(*judge.View)) {
	if need.AsOf = hop.Forever; n.Judged != nil {
		need = *n.Judged
	}
	records := n.Records
	if records == nil {
		records = n.judge()
	}
	view := judge.NewView(need, records)
	if n.Backlog != nil {
		n.Backlog(view)
	}
	if n.WholeAsOf != 0 {
		view.Prompt, view.WholeAsOf = true, n.WholeAsOf
	}
	done(view)
}

func (n *Node) judge() (records []outage.Record) {
	source := windowSource{n, map[hop.Window]*shard.WindowRows{}}
	troubled := false
	for _, s := range n.Parts {
		troubled = troubled || slices.ContainsFunc(s.Rows, func(row Row) bool { return row.Failed > 0 || row.Relay })
	}
	for i := 0; i < len(n.Parts) && troubled; i++ {
		for _, row := range n.Parts[i].Rows {
			source.add(row)
		}
	}
	if len(source.windows) == 0 {
		return nil
	}
	var state *observe.State
	for from, to := slices.Min(slices.Collect(maps.Keys(source.windows))), Ago(1).Window()+1; from < to; {
		observe.Read(source, func(f func()) { f() }, from, to, func(r observe.Reading, err error) {
			if from = r.To; err != nil {
				from = to
			}
			for _, in := range r.Inputs {
				state = state.Step(in)
				records = append(records, state.Ended()...)
			}
		})
	}
	return append(records, state.Ongoing()...)
}

// A windowSource has all of a node's rows in its first shard.
type windowSource struct {
	*Node
	windows map[hop.Window]*shard.WindowRows
}

func (s windowSource) add(row Row) {
	if row.Late {
		return
	}
	s.complete(&row)
	s.followRelay(&row)
	role := s.Table.MiddleboxRoutes(row.First).Role
	caller := hop.NewParty(row.Pair.Caller(), hop.Plain)
	if row.Relay {
		caller = hop.NewParty(row.Pair.Caller(), max(role(row.Pair.Caller()), hop.Gateway))
	}
	path := collapse.Path{Callee: row.Pair.Callee(), Via: row.Via, Target: row.Target, Port: row.Port, Unresolved: row.Unresolved}
	switch path.Entry = hop.NewParty(path.Callee, role(path.Callee)); {
	case row.Via != "":
		path.Entry = hop.NewParty(row.Via.At(0), max(role(row.Via.At(0)), hop.Gateway))
	case row.Port != 0 && !path.Entry.Middlebox():
		path.Entry = hop.NewParty(path.Callee, hop.VirtualIP)
	}
	s.put(row.First, s.targeted(row.First, path), caller, row.Count)
	// A shard keeps the port of each failed flow. A row that names none went to its callee's first route.
	if routes, _ := s.Table.RoutesIn(path.Callee, 0, row.First); row.Failed > 0 && !path.Entry.KeepsPort() && len(routes) > 0 {
		path.Kind, path.Port, path.Target = hop.Failure, routes[0].Port, ""
		if row.Relay {
			path.Kind = hop.Relayed
		}
		s.put(row.First, s.targeted(row.First, path), caller, hop.Count{Flows: row.Failed, Failed: row.Failed})
	}
}

// targeted follows a path that ends at a virtual IP's port, as a shard does.
func (s windowSource) targeted(at hop.Window, path collapse.Path) collapse.Path {
	if path.Via == "" && path.Entry.Role() == hop.VirtualIP {
		sum, routes := collapse.Sum{}, s.Table.MiddleboxRoutes(at)
		hops := collapse.Hops{Keys: []hop.Key{path.Hop(0)}, Counts: []hop.Count{{Flows: 1}}}
		sum.AddHops(at, hops, collapse.Forwarding{Routes: collapse.NewRoutes(routes.All(), routes.Role, routes.Declared), Leases: s.Table, Window: at}, collapse.Everything)
		path.Target = sum.Paths[0].Target
	}
	return path
}

func (s windowSource) put(at hop.Window, path collapse.Path, caller hop.Party, c hop.Count) {
	if at < shard.RetentionOf(s.Control).Fine {
		at = history.Floor(at, history.Hour)
	}
	if s.windows[at] == nil {
		s.windows[at] = &shard.WindowRows{At: at}
	}
	w := s.windows[at]
	w.Paths, w.Rows = append(w.Paths, path), append(w.Rows, shard.WindowRow{Path: collapse.PathID(len(w.Paths)), Caller: caller, Count: c})
}

func (s windowSource) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	part := shard.Part{AsOf: Ago(1), Settled: min(q.Settled, s.Parts[i].Settled.Window()), Final: min(q.Final, s.Parts[i].Final.Window()), Reached: q.To}
	for _, at := range slices.Sorted(maps.Keys(s.windows)) {
		if i == 0 && q.From <= at && at < q.To {
			part.Windows = append(part.Windows, *s.windows[at])
		}
	}
	done(part, nil)
}

func (s windowSource) FlowSources(done func([]api.Source, *api.Error)) { done(s.Sources, nil) }
