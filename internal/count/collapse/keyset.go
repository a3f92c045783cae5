package collapse

import (
	"iter"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A keySet holds the keys that are in an odd number of its sorted lists. So adding a key and
// taking one out are the same small change, whatever the size of the set. It is immutable.
type keySet [][]hop.Key

// listGrowth is how many times longer than the next each list is kept.
const listGrowth = 4

// flip returns s with the sorted keys added where it lacks them, and taken out where it
// has them. It merges lists, so that they stay few.
func (s keySet) flip(keys []hop.Key) keySet {
	n := len(s)
	for ; n > 0 && len(s[n-1]) <= listGrowth*len(keys); n-- {
		keys = slices.AppendSeq(make([]hop.Key, 0, len(s[n-1])+len(keys)), keySet{s[n-1], keys}.in(AllKeys))
	}
	return append(s[:n:n], keys)
}

func (s keySet) has(k hop.Key) (odd bool) {
	for _, list := range s {
		_, found := slices.BinarySearch(list, k)
		odd = odd != found
	}
	return odd
}

// in yields the keys in a range, in order.
func (s keySet) in(r KeyRange) iter.Seq[hop.Key] {
	return func(yield func(hop.Key) bool) {
		lists := make([][]hop.Key, 0, 8)
		for _, list := range s {
			if at, _ := slices.BinarySearch(list, r.First); at < len(list) && list[at] <= r.Last {
				lists = append(lists, list[at:])
			}
		}
		for {
			least, odd := r.Last, false
			for _, list := range lists {
				if len(list) > 0 {
					least = min(least, list[0])
				}
			}
			for i, list := range lists {
				if len(list) > 0 && list[0] == least {
					lists[i], odd = list[1:], !odd
				}
			}
			if odd && !yield(least) || least == r.Last {
				return
			}
		}
	}
}
