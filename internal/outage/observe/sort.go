package observe

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/packed"
)

// sortAndSum orders rows in place by service, signal and path, and adds up those that are alike. A relay's entries
// follow its flows, in the order of their own paths. Two counting sorts leave only each caller's few rows to compare.
func sortAndSum(rows []row, parties int) []row {
	group := func(r *row) int { return int(r.service)*int(signals) + int(max(r.signal, entries)) }
	byCaller := make([]row, len(rows))
	countingSort(byCaller, rows, parties, func(r *row) int { return int(r.caller) })
	countingSort(rows, byCaller, parties*int(signals), group)
	summed := rows[:0]
	for n := 1; len(rows) > 0; rows, n = rows[n:], 1 {
		for n < len(rows) && rows[n].caller == rows[0].caller && group(&rows[n]) == group(&rows[0]) {
			n++
		}
		if n > 1 {
			slices.SortFunc(rows[:n], func(a, b row) int {
				x, y := a.order(), b.order()
				return slices.Compare(x[:], y[:])
			})
		}
		summed = append(summed, rows[0])
		for _, r := range rows[1:n] {
			if last := &summed[len(summed)-1]; last.order() == r.order() {
				last.Calls, last.Bad = last.Calls+r.Calls, last.Bad+r.Bad
			} else {
				summed = append(summed, r)
			}
		}
	}
	return summed
}

// countingSort is stable.
func countingSort(dst, src []row, keys int, key func(*row) int) {
	starts := make([]int32, keys+1)
	for i := range src {
		starts[key(&src[i])+1]++
	}
	for i := range keys {
		starts[i+1] += starts[i]
	}
	for i := range src {
		at := &starts[key(&src[i])]
		dst[*at] = src[i]
		*at++
	}
}

// order places a row among those of its caller.
func (r *row) order() [3]uint64 {
	own := uint64(r.via)
	if r.signal == entries {
		own = 0
	}
	return [3]uint64{
		own<<24 | packed.Bit(r.relay)<<20 | uint64(r.relayPort)<<4 | uint64(r.signal),
		uint64(r.behind)<<32 | uint64(r.via), uint64(r.port)<<1 | packed.Bit(r.released),
	}
}
