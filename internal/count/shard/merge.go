package shard

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A merger adds sorted changes to sorted rows, in place. It keeps scratch memory.
type merger struct {
	inserts []insert
	shifted []hop.Row
}

// An insert is a new row, and the number of old rows that sort before it.
type insert struct {
	at  int
	row hop.Row
}

const (
	// A change is sparse if the rows are sparseFrom times as many. Short of that, walking
	// along them beats searching, since the processor fetches them ahead.
	sparseFrom = 256
	// With gapsEach zeros for each new row, filling them moves at most about an eighth of
	// the rows, which beats copying all of them in bulk.
	gapsEach = 8
)

// merge returns rows with delta added. Rows whose counts fall to zero stay. It is given
// the number of zeros, and returns the same for the result.
func (m *merger) merge(rows, delta []hop.Row, zeros int) ([]hop.Row, int) {
	zeros += m.update(rows, delta)
	if len(m.inserts) == 0 || len(m.inserts)*gapsEach <= zeros {
		return m.fillGaps(rows, zeros)
	}
	end := len(rows)
	rows = slices.Grow(rows, len(m.inserts))[:end+len(m.inserts)]
	for i, in := range slices.Backward(m.inserts) {
		copy(rows[in.at+i+1:], rows[in.at:end])
		rows[in.at+i], end = in.row, in.at
	}
	return rows, zeros
}

// update makes the changes that find their row, and leaves the rest in m.inserts. It
// returns by how many the zeros have grown.
func (m *merger) update(rows, delta []hop.Row) (emptied int) {
	m.inserts = m.inserts[:0]
	at, sparse := 0, len(delta)*sparseFrom < len(rows)
	var places [lockstep]int
	for i, d := range delta {
		if !sparse {
			at = seek(rows, at, d.Key)
		} else {
			if i%lockstep == 0 {
				locate(&places, rows, at, delta[i:min(len(delta), i+lockstep)])
			}
			at = places[i%lockstep]
		}
		if at < len(rows) && rows[at].Key == d.Key {
			emptied -= isZero(rows[at].Flows)
			d.Count = d.Plus(rows[at].Count)
			rows[at].Count = d.Count
			at++
		} else {
			m.inserts = append(m.inserts, insert{at, d})
		}
		emptied += isZero(d.Flows)
		if !d.Valid() {
			panic(fmt.Sprintf("BUG: a step leaves the hop from service %d to %d with %+v",
				d.Key.Caller().Service(), d.Key.Callee().Service(), d.Count))
		}
	}
	return emptied
}

// isZero is 1 for a count of zero, and otherwise 0.
func isZero(flows int64) int { return int(uint64(flows-1) >> 63) }

// fillGaps makes room for each of m.inserts by moving only the rows up to the next zero.
func (m *merger) fillGaps(rows []hop.Row, zeros int) ([]hop.Row, int) {
	for inserts := m.inserts; len(inserts) > 0; {
		start, shifted := inserts[0].at, m.shifted[:0]
		for at := start; at == start || start+len(shifted) > at; at++ {
			for ; len(inserts) > 0 && inserts[0].at == at; inserts = inserts[1:] {
				shifted = append(shifted, inserts[0].row)
			}
			if at == len(rows) {
				m.shifted = shifted
				return append(rows[:start], shifted...), zeros
			}
			if rows[at].Flows != 0 {
				shifted = append(shifted, rows[at])
			} else {
				zeros--
			}
		}
		copy(rows[start:], shifted)
		m.shifted = shifted
	}
	return rows, zeros
}

// seek returns the first place from at on whose key is not below k. A count's rows are
// a few places apart, so it counts the lesser of the next eight keys, which takes no
// branch to mispredict. It looks at one key in each cache line, though the last would do:
// with lines left out, the processor stops fetching ahead, and a correction takes twice as long.
func seek(rows []hop.Row, at int, k hop.Key) int {
	const near = 8
	for ; at+near <= len(rows); at += near {
		if r := (*[near]hop.Row)(rows[at:]); max(r[1].Key, r[4].Key, r[near-1].Key) >= k {
			return at + below(&r[0], k) + below(&r[1], k) + below(&r[2], k) + below(&r[3], k) + below(&r[4], k) + below(&r[5], k) + below(&r[6], k)
		}
	}
	for at < len(rows) && rows[at].Key < k {
		at++
	}
	return at
}

// lockstep is how many searches run side by side. One alone waits for memory at each step.
const lockstep = 16

// locate finds how many rows sort before each of keys. None has fewer than from.
func locate(places *[lockstep]int, rows []hop.Row, from int, keys []hop.Row) {
	for i := range keys {
		places[i] = from
	}
	for left := len(rows) - from; left > 0; left /= 2 {
		probes, half := rows[(left-1)/2:], (left+1)/2
		for i := range keys {
			places[i] += half & -below(&probes[places[i]], keys[i].Key)
		}
	}
}

// below is 1 if r sorts before k, and otherwise 0.
func below(r *hop.Row, k hop.Key) int {
	_, borrow := bits.Sub64(uint64(r.Key), uint64(k), 0)
	return int(borrow)
}

// dropZeros is slices.DeleteFunc without a branch, which a correction's scattered
// zeros would keep mispredicting.
func dropZeros(rows []hop.Row) []hop.Row {
	kept := 0
	for _, r := range rows {
		rows[kept] = r
		kept += int(uint64(-r.Flows) >> 63)
	}
	return rows[:kept]
}

// sumRows returns the sum of two sorted lists of signed changes. It may be one of them.
func sumRows(a, b []hop.Row) []hop.Row {
	if len(a) == 0 {
		return b
	}
	sum := make([]hop.Row, 0, len(a)+len(b))
	for _, r := range b {
		for ; len(a) > 0 && a[0].Key < r.Key; a = a[1:] {
			sum = append(sum, a[0])
		}
		if len(a) > 0 && a[0].Key == r.Key {
			r.Count, a = r.Plus(a[0].Count), a[1:]
		}
		sum = append(sum, r)
	}
	return append(sum, a...)
}
