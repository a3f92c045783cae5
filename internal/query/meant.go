package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Flows come between any two reads. So a question's own read asks for targets too. Invariant: each attempt on a way
// that the question picks is from that read, and so a failing row counts the flows that the answer's edges have.

// A meantList is one sorted list of a part's edges or relays.
type meantList struct {
	// rows have no targets. Split has them with their targets, but for the callees at which every one is collapse.PortUnknown.
	rows, split []shard.Edge
}

// setTargetsAside leaves the reading's parts as if it had not asked for targets, and keeps those in meant.
func (r *reading) setTargetsAside() {
	r.question.Targets, r.meant = false, []meantList{}
	for i := range r.parts {
		p := &r.parts[i]
		for _, rows := range [...]*[]shard.Edge{&p.Edges, &p.Through, &p.Relays} {
			split := splitRows(*rows)
			*rows = shard.WithoutTargets(*rows)
			r.meant = append(r.meant, meantList{*rows, split})
		}
		p.Late, p.Witnessed, p.Undirected = shard.WithoutTargets(p.Late), shard.WithoutTargets(p.Witnessed), shard.WithoutTargets(p.Undirected)
	}
}

// splitRows returns the split of a meantList.
func splitRows(rows []shard.Edge) (split []shard.Edge) {
	for first, end := 0, 0; first < len(rows); first = end {
		known := false
		for ; end < len(rows) && rows[end].Pair.Callee() == rows[first].Pair.Callee(); end++ {
			known = known || rows[end].Target != collapse.PortUnknown
		}
		if known {
			split = append(split, rows[first:end]...)
		}
	}
	return split
}

// at returns the rows that end at some sorted places, with their targets.
func (l meantList) at(places []hop.ServiceID) (rows []shard.Edge) {
	for _, s := range places {
		if split := into(l.split, s); len(split) > 0 {
			rows = append(rows, split...)
			continue
		}
		for _, row := range into(l.rows, s) {
			row.Target = collapse.PortUnknown
			rows = append(rows, row)
		}
	}
	return rows
}

// withOwn returns the rows that a later read has of some places, with the question's own in place of those that it picks.
func (a *attemptReader) withOwn(later []shard.Edge, places []hop.ServiceID) []shard.Edge {
	r := a.r
	if r.meant == nil {
		return later
	}
	places = slices.Sorted(slices.Values(places))
	var lists [][]shard.Edge
	for _, l := range r.meant {
		if rows := l.at(places); len(rows) > 0 {
			lists = append(lists, rows)
		}
	}
	for _, s := range places {
		for _, row := range slices.Concat(into(a.edges, s), into(a.relays, s)) {
			a.confirmed[row.Way()] = row.Confirmed
		}
	}
	rows := append(slices.DeleteFunc(later, func(e shard.Edge) bool { return r.question.AsksCaller(e.Pair.Caller()) && r.reaches(&e) }), mergeEdges(nil, lists)...)
	slices.SortFunc(rows, func(a, b shard.Edge) int { return a.Compare(&b) })
	return rows
}
