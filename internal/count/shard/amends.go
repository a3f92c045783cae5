package shard

import (
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/count/collapse"
)

// amends are signed changes to a segment's rows, which are summed only where a reader looks.
// Versions of a segment share the lists, so none is ever changed.
type amends []collapse.Hops

// with adds a change, in place. Each list is left over twice as long as the next, so there
// are few, and a row is copied only as often as its list doubles.
func (a amends) with(change collapse.Hops) amends {
	if change.Len() == 0 {
		return a
	}
	n := len(a)
	for ; n > 0 && a[n-1].Len() <= 2*change.Len(); n-- {
		change, a[n-1] = collapse.Hops{}.AppendSum(a[n-1], change), collapse.Hops{}
	}
	return append(a[:n], change)
}

// in returns the sum of the changes in a range.
func (a amends) in(keys collapse.KeyRange) collapse.Hops { return a.sumIn(keys, new([2]collapse.Hops)) }

// sumIn is in, perhaps in spare's memory. The last lists are usually the shortest.
func (a amends) sumIn(keys collapse.KeyRange, spare *[2]collapse.Hops) (sum collapse.Hops) {
	for _, change := range slices.Backward(a) {
		switch within := change.In(keys); {
		case sum.Len() == 0:
			sum = within
		case within.Len() > 0:
			sum = spare[0].Slice(0, 0).AppendSum(sum, within)
			spare[0], spare[1] = spare[1], sum
		}
	}
	return sum
}

// A sumSpace is the memory that visit adds up in.
type sumSpace struct {
	changes [2]collapse.Hops
	rows    collapse.Hops
}

var sums = sync.Pool{New: func() any { return new(sumSpace) }}

// visit passes on the amended rows of a range, given its rows. It works in pieces, so that
// it copies little. They are good until use returns.
func (a amends) visit(keys collapse.KeyRange, rows collapse.Hops, use func(collapse.Hops)) {
	const pieceRows = 1024
	if len(a) > 0 {
		space := sums.Get().(*sumSpace)
		defer sums.Put(space)
		for change := a.sumIn(keys, &space.changes); change.Len() > 0; {
			n, changed := min(rows.Len(), pieceRows), change.Len()
			if n < rows.Len() {
				changed = collapse.KeyRange{Last: rows.Keys[n] - 1}.Leading(change.Keys)
			}
			space.rows = amended(space.rows, rows.Slice(0, n), change.Slice(0, changed))
			use(space.rows)
			rows, change = rows.Slice(n, rows.Len()), change.Slice(changed, change.Len())
		}
	}
	use(rows)
}

// amended returns the sum of rows and a change, in spare's memory.
func amended(spare, rows, change collapse.Hops) collapse.Hops {
	sum := spare.Slice(0, 0).AppendSum(rows, change)
	for i, c := range sum.Counts {
		if !c.Valid() {
			panicInvalid(sum.Keys[i], c)
		}
	}
	return sum
}
