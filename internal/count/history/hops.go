package history

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// SampleRows is how many rows each key of SampleHops stands for.
const SampleRows = 8 * blockRows

// SampleHops appends keys that are spread like the rows of the files of [from, to), and returns the totals
// there. It reads only footers, and may leave out the keys beyond a range.
func (s *Store) SampleHops(dst []hop.Key, c *Catalog, keys collapse.KeyRange, from, to hop.Window) ([]hop.Key, Totals, error) {
	var totals Totals
	err := s.eachIn(c, keys != collapse.AllKeys, from, to, func(r *reader) error {
		r.addTotals(&totals, from, to)
		ranges := r.entered(keys)
		for i := 0; i < len(r.byCallee); i += SampleRows / blockRows {
			first := r.byCallee[i].first
			for len(ranges) > 0 && ranges[0].Last < first {
				ranges = ranges[1:]
			}
			if target, caller := splitKey(first); len(ranges) > 0 && ranges[0].First <= first {
				dst = append(dst, r.path(target, &r.way).Hop(hop.Party(caller)))
			}
		}
		return nil
	})
	return dst, totals, err
}

// VisitHops passes on, for each file of [from, to), its hops in a range that are from a
// caller, which may be Any. They are uncollapsed, and use may keep them.
func (s *Store) VisitHops(c *Catalog, caller hop.ServiceID, keys collapse.KeyRange, from, to hop.Window, use func(collapse.Hops)) error {
	return s.eachIn(c, caller != collapse.Any || keys.First.Callee().Service() == keys.Last.Callee().Service(), from, to, func(r *reader) error {
		rows := r.hops[:0]
		var path collapse.Path
		known := -1 // The target whose path that is.
		err := r.visitRows(caller != collapse.Any, caller, collapse.Group{}, func() []collapse.KeyRange { return r.entered(keys) },
			func(target uint32, caller hop.Party, e *entry, excess []byte) {
				if known != int(target) {
					known, path = int(target), r.path(target, &r.way)
				}
				if k := path.Hop(caller); path.Kind == hop.Flow && keys.First <= k && k <= keys.Last {
					r.total = hop.Total{}
					if e.sum(&r.total, r.span, excess, from, to); r.total.Flows > 0 {
						rows = append(rows, hop.Row{Key: k, Count: r.total.Count})
					}
				}
			})
		if r.hops = rows; err == nil {
			// The direct paths come last, and in the order of their hops.
			sorted := max(0, len(rows)-1)
			for sorted > 0 && rows[sorted-1].Key < rows[sorted].Key {
				sorted--
			}
			use(collapse.Hops{}.AppendSum(collapse.HopsOf(rows[sorted:]), collapse.HopsOf(sumByKey(rows[:sorted]))))
		}
		return err
	})
}

// sumByKey sorts rows, and adds up those of a hop that has taken several paths.
func sumByKey(rows []hop.Row) []hop.Row {
	slices.SortFunc(rows, func(a, b hop.Row) int { return cmp.Compare(a.Key, b.Key) })
	summed := rows[:0]
	for _, row := range rows {
		if last := len(summed) - 1; last >= 0 && summed[last].Key == row.Key {
			summed[last].Count = summed[last].Plus(row.Count)
		} else {
			summed = append(summed, row)
		}
	}
	return summed
}

func (s *Store) eachIn(c *Catalog, few bool, from, to hop.Window, use func(*reader) error) error {
	spans, err := c.cover(from, to)
	for i := 0; i < len(spans) && err == nil; i++ {
		err = s.readRows(c, spans[i], few, use)
	}
	return err
}
