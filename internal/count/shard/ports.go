package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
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
	keys := collapse.AllKeys
	if filter.Callee != Any {
		keys = collapse.ServiceKeys(filter.Callee)
	}
	return cs.visitByPort(keys, from, to, undone, func(w hop.Window, path collapse.Path, rows []hop.Row) {
		if !filter.MatchesPath(path) {
			return
		}
		for _, r := range rows {
			if caller := r.Key.Caller(); (filter.Caller == Any || filter.Caller == caller.Service()) && filter.Callers.Admits(caller.Service()) {
				n := dst.Row(dst.Intern(filter.Summed(path)), caller)
				dst.Rows[n].AddWindow(r.Count, w)
			}
		}
	})
}

// A portVisitor takes the rows of one path in one segment. They are good until it returns.
type portVisitor func(hop.Window, collapse.Path, []hop.Row)

// visitByPort passes on the rows by port of the windows [from, to), without some moves.
func (cs classes) visitByPort(keys collapse.KeyRange, from, to hop.Window, undone [][]amendment, use portVisitor) error {
	var changes []*amendment
	for _, list := range cs {
		if !list.Kind.ByPort() {
			continue
		}
		err := list.each(from, to, func(p *segment) error {
			if changes = appendAmendments(changes[:0], undone, list.class, p.window); len(changes) > 0 {
				p = p.rewound(changes)
			}
			return list.visitByPort(keys, p, use)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitByPort passes on one segment. It holds the rows of one callee at a time, and folds those as they double.
func (c class) visitByPort(keys collapse.KeyRange, p *segment, use portVisitor) error {
	fold, limit := foldPorts, maxPairPorts
	if c.Kind == hop.Answered {
		limit = maxAnsweredPorts
	} else if c.Kind.ByIP() {
		fold, limit = keepBusiest, maxCalleeIPs
	}
	var held []hop.Row
	foldAt := 0
	flush := func() {
		for rows := fold(held, limit); len(rows) > 0; {
			first, n := rows[0].Key, 1
			for last := first | hop.Key(collapse.AllKeys.Last.Caller()); n < len(rows) && rows[n].Key <= last; {
				n++
			}
			use(p.window, collapse.Path{Callee: first.Callee().Service(), Entry: first.Callee(), Port: first.Port(), Kind: c.Kind}, rows[:n])
			rows = rows[n:]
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
	if len(rows) <= limit {
		return rows
	}
	over := func(flows int64) (n int) {
		for i := range rows {
			n += int(packed.Bit(rows[i].Flows > flows))
		}
		return n
	}
	most := int64(1)
	for over(most) >= limit {
		most += min(most, math.MaxInt64-most)
	}
	least := most / 2 // It becomes the least count that stays.
	for least < most {
		if middle := least + (most-least)/2; over(middle) >= limit {
			least = middle + 1
		} else {
			most = middle
		}
	}
	kept, equals := rows[:0], limit-over(least)
	for _, r := range rows {
		if r.Flows == least {
			equals--
		}
		if r.Flows > least || r.Flows == least && equals >= 0 {
			kept = append(kept, r)
		}
	}
	return kept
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
