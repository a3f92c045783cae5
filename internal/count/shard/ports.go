package shard

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A port scan makes a row for each port. Segments spill those to disk. Wherever they are read or sealed, a pair keeps only
// its busiest ports in each window, and the others are summed under port 0. A pair's rows are all in one shard.
const (
	maxPairPorts = 64
	// maxAnsweredPorts is for all of a service's callers together.
	maxAnsweredPorts = 1024
	// maxCalleeIPs bounds a callee's rows by IP, as of a scan of a range. The rest are left out.
	maxCalleeIPs = 4096
)

// addByPort adds the rows by port of the windows [from, to) that the filter picks, without some moves.
func (cs classes) addByPort(dst *collapse.Sum, filter collapse.Filter, from, to hop.Window, undone [][]amendment) error {
	var changes []*amendment
	for _, list := range cs {
		if !list.Kind.ByPort() {
			continue
		}
		err := list.each(from, to, func(p *segment) error {
			if changes = appendAmendments(changes[:0], undone, list.class, p.window); len(changes) > 0 {
				p = p.rewound(changes)
			}
			return list.addByPort(dst, filter, p)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addByPort adds one segment. It holds the rows of one callee at a time, and folds those as they double.
func (c class) addByPort(dst *collapse.Sum, filter collapse.Filter, p *segment) error {
	fold, limit, keys := foldPorts, maxPairPorts, collapse.AllKeys
	if c.Kind == hop.Answered {
		limit = maxAnsweredPorts
	} else if c.Kind.ByIP() {
		fold, limit = keepBusiest, maxCalleeIPs
	}
	if filter.Callee != Any {
		keys = collapse.ServiceKeys(filter.Callee)
	}
	var held []hop.Row
	foldAt := 0
	flush := func() {
		for _, r := range fold(held, limit) {
			path, caller := collapse.Path{Callee: r.Key.Callee().Service(), Entry: r.Key.Callee(), Port: r.Key.Port(), Kind: c.Kind}, r.Key.Caller()
			if filter.MatchesPath(path) && (filter.Caller == Any || filter.Caller == caller.Service()) && filter.Callers.Admits(caller.Service()) {
				n := dst.Row(dst.Intern(filter.Summed(path)), caller)
				dst.Rows[n].AddWindow(r.Count, p.window)
			}
		}
		held, foldAt = held[:0], 0
	}
	err := p.visit([]collapse.KeyRange{keys}, func(rows collapse.Hops) {
		for i, k := range rows.Keys {
			if rows.Counts[i].Flows == 0 {
				continue
			}
			if len(held) > 0 && held[0].Key.Callee() != k.Callee() {
				flush()
			}
			if held = append(held, hop.Row{Key: k, Count: rows.Counts[i]}); len(held) > max(foldAt, 4*maxAnsweredPorts) {
				held = fold(held, limit)
				foldAt = 2 * len(held)
			}
		}
	})
	flush()
	return err
}

// keepBusiest leaves at most limit of some sorted rows. Of equals, the lower stay.
func keepBusiest(rows []hop.Row, limit int) []hop.Row {
	if len(rows) > limit {
		slices.SortFunc(rows, func(a, b hop.Row) int { return cmp.Or(cmp.Compare(b.Flows, a.Flows), cmp.Compare(a.Key, b.Key)) })
		rows = rows[:limit]
		slices.SortFunc(rows, func(a, b hop.Row) int { return cmp.Compare(a.Key, b.Key) })
	}
	return rows
}

// foldPorts leaves each caller among one callee's sorted rows at most limit ports besides 0. Of equals, the lower stay.
func foldPorts(rows []hop.Row, limit int) []hop.Row {
	if len(rows) <= limit || int(rows[len(rows)-1].Key.Port()-rows[0].Key.Port()) < limit {
		return rows
	}
	slices.SortFunc(rows, func(a, b hop.Row) int {
		return cmp.Or(cmp.Compare(a.Key.Caller(), b.Key.Caller()), collapse.CompareFlags(a.Key.Port() == 0, b.Key.Port() == 0),
			cmp.Compare(b.Flows, a.Flows), cmp.Compare(a.Key, b.Key))
	})
	kept, first := rows[:0], 0 // The caller's are kept[first:].
	for _, r := range rows {
		if first < len(kept) && kept[first].Key.Caller() != r.Key.Caller() {
			first = len(kept)
		}
		switch ports := len(kept) - first; {
		case ports < limit:
			kept = append(kept, r)
		case ports == limit:
			kept = append(kept, hop.Row{Key: r.Key.WithPort(0), Count: r.Count})
		default:
			kept[len(kept)-1].Count = kept[len(kept)-1].Plus(r.Count)
		}
	}
	slices.SortFunc(kept, func(a, b hop.Row) int { return cmp.Compare(a.Key, b.Key) })
	return kept
}
