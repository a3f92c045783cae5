package shard

import (
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/count/collapse"
)

// amends are signed changes to a pile's rows, which are summed only where a reader looks.
// Versions of a pile share the lists, so none is ever changed.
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

// in returns the sum of the changes in a range. The last lists are usually the shortest.
func (a amends) in(keys collapse.KeyRange) (sum collapse.Hops) {
	for _, change := range slices.Backward(a) {
		switch within := change.In(keys); {
		case sum.Len() == 0:
			sum = within
		case within.Len() > 0:
			sum = collapse.Hops{}.AppendSum(sum, within)
		}
	}
	return sum
}

// sums holds the memory that visit adds up in.
var sums = sync.Pool{New: func() any { return new(collapse.Hops) }}

// visit passes on the amended rows of a range, given its rows. It works in pieces, so that
// it copies little. They are good until use returns.
func (a amends) visit(keys collapse.KeyRange, rows collapse.Hops, use func(collapse.Hops)) {
	const pieceRows = 1024
	if change := a.in(keys); change.Len() > 0 {
		sum := sums.Get().(*collapse.Hops)
		defer sums.Put(sum)
		for change.Len() > 0 {
			n, changed := min(rows.Len(), pieceRows), change.Len()
			if n < rows.Len() {
				changed = collapse.KeyRange{Last: rows.Keys[n] - 1}.Leading(change.Keys)
			}
			*sum = amended(*sum, rows.Slice(0, n), change.Slice(0, changed))
			use(*sum)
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
