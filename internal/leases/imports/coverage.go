package imports

import (
	"cmp"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A coverage finds, among some imports of one feed's flows, one that overlaps another, at a logarithmic cost.
type coverage struct {
	all       timeline
	byNetwork map[string]timeline
}

// A timeline has a mark for each import, in the order of their first flows.
type timeline []mark

// A mark has the import that reaches furthest among those that begin by first.
type mark struct {
	first    hop.Time
	furthest *Record
}

// newCoverage sorts the records, and keeps them.
func newCoverage(records []Record) coverage {
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Compare(a.First, b.First) })
	c := coverage{byNetwork: map[string]timeline{}}
	for i := range records {
		r := &records[i]
		c.all, c.byNetwork[r.Network] = c.all.with(r), c.byNetwork[r.Network].with(r)
	}
	return c
}

func (t timeline) with(r *Record) timeline {
	if n := len(t); n > 0 && t[n-1].furthest.Last >= r.Last {
		return append(t, mark{r.First, t[n-1].furthest})
	}
	return append(t, mark{r.First, r})
}

// overlap returns an import that may have one of r's calls, as in api.Import's Overlaps, or nil. It passes over the
// time before final, since a flow that comes for it now is in no total.
func (c coverage) overlap(r *Record, final hop.Time) *Record {
	switch from := max(r.From, final); {
	case r.Flows == 0 || from > r.To:
		return nil
	case r.Network == "":
		return c.all.touching(from, r.To)
	default:
		return cmp.Or(c.byNetwork[r.Network].touching(from, r.To), c.byNetwork[""].touching(from, r.To))
	}
}

func (t timeline) touching(from, to hop.Time) *Record {
	if n := sort.Search(len(t), func(i int) bool { return t[i].first > to }); n > 0 && t[n-1].furthest.Last >= from {
		return t[n-1].furthest
	}
	return nil
}
