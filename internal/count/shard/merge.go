package shard

import (
	"fmt"
	"math/bits"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A merger adds sorted changes to sorted rows, in place. It keeps scratch memory.
type merger struct {
	cheap             int // See cheapRows.
	inserts           []insert
	shifted, gathered []hop.Row
	touched           int64 // Keeps the loads that warm the cache from being optimized away.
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

// merge adds delta to rows. Rows whose counts fall to zero stay. It is given the number of
// zeros, and returns the same for the result.
func (m *merger) merge(rows *collapse.Hops, delta []hop.Row, zeros int) int {
	zeros += m.update(rows.Keys, rows.Counts, delta)
	if len(m.inserts) == 0 || len(m.inserts)*gapsEach <= zeros {
		return m.fillGaps(rows, zeros)
	}
	end := rows.Len()
	grow(rows, len(m.inserts))
	keys, counts := rows.Keys, rows.Counts
	for i := len(m.inserts) - 1; i >= 0; i-- {
		in := &m.inserts[i]
		copy(keys[in.at+i+1:], keys[in.at:end])
		copy(counts[in.at+i+1:], counts[in.at:end])
		keys[in.at+i], counts[in.at+i], end = in.row.Key, in.row.Count, in.at
	}
	return zeros
}

func grow(rows *collapse.Hops, more int) {
	n := rows.Len() + more
	rows.Keys, rows.Counts = bulk.Grow(rows.Keys, more)[:n], bulk.Grow(rows.Counts, more)[:n]
}

// update makes the changes that find their row, and leaves the rest in m.inserts. It
// returns by how many the zeros have grown.
//
// It finds a run of places before it touches their counts. Those are seldom in the
// processor's cache, and so it waits for them all at once.
func (m *merger) update(keys []hop.Key, counts []hop.Count, delta []hop.Row) (emptied int) {
	m.inserts = m.inserts[:0]
	at, sparse := 0, len(delta)*sparseFrom < len(keys)
	var places [4 * lockstep]int
	for len(delta) > 0 {
		run := delta[:min(len(delta), len(places))]
		delta = delta[len(run):]
		if sparse {
			for i := 0; i < len(run); i += lockstep {
				locate((*[lockstep]int)(places[i:]), keys, at, run[i:min(len(run), i+lockstep)])
			}
			at = places[len(run)-1]
		} else {
			for i := range run {
				at = seek(keys, at, run[i].Key)
				places[i] = at
			}
		}
		m.touch(counts, places[:len(run)])
		for i, d := range run {
			if at := places[i]; at < len(keys) && keys[at] == d.Key {
				emptied -= isZero(counts[at].Flows)
				d.Count = d.Plus(counts[at])
				counts[at] = d.Count
			} else {
				m.inserts = append(m.inserts, insert{at, d})
			}
			emptied += isZero(d.Flows)
			if !d.Valid() {
				panicInvalid(d.Key, d.Count)
			}
		}
	}
	return emptied
}

func (m *merger) touch(counts []hop.Count, places []int) {
	touched := m.touched
	for _, at := range places {
		if at < len(counts) {
			touched += counts[at].Flows
		}
	}
	m.touched = touched
}

func panicInvalid(k hop.Key, c hop.Count) {
	panic(fmt.Sprintf("BUG: a step leaves the hop from service %d to %d with %+v", k.Caller().Service(), k.Callee().Service(), c))
}

// isZero is 1 for a count of zero, and otherwise 0.
func isZero(flows int64) int { return int(uint64(flows-1) >> 63) }

// fillGaps makes room for each of m.inserts by moving only the rows up to the next zero.
func (m *merger) fillGaps(rows *collapse.Hops, zeros int) int {
	for inserts := m.inserts; len(inserts) > 0; {
		start, shifted := inserts[0].at, m.shifted[:0]
		for at := start; at == start || start+len(shifted) > at; at++ {
			for ; len(inserts) > 0 && inserts[0].at == at; inserts = inserts[1:] {
				shifted = append(shifted, inserts[0].row)
			}
			if at == rows.Len() {
				grow(rows, start+len(shifted)-at)
				break
			}
			if rows.Counts[at].Flows != 0 {
				shifted = append(shifted, hop.Row{Key: rows.Keys[at], Count: rows.Counts[at]})
			} else {
				zeros--
			}
		}
		for i, r := range shifted {
			rows.Keys[start+i], rows.Counts[start+i] = r.Key, r.Count
		}
		m.shifted = shifted
	}
	return zeros
}

// seek returns the first place from at on whose key is not below k. A count's rows are
// a few places apart, so it counts the lesser of the next eight keys, which takes no
// branch to mispredict.
func seek(keys []hop.Key, at int, k hop.Key) int {
	const near = 8
	for ; at+near <= len(keys); at += near {
		if r := (*[near]hop.Key)(keys[at:]); r[near-1] >= k {
			return at + below(r[0], k) + below(r[1], k) + below(r[2], k) + below(r[3], k) + below(r[4], k) + below(r[5], k) + below(r[6], k)
		}
	}
	for at < len(keys) && keys[at] < k {
		at++
	}
	return at
}

// lockstep is how many searches run side by side. One alone waits for memory at each step.
const lockstep = 16

// locate finds how many keys sort before each of rows. None has fewer than from.
func locate(places *[lockstep]int, keys []hop.Key, from int, rows []hop.Row) {
	for i := range rows {
		places[i] = from
	}
	for left := len(keys) - from; left > 0; left /= 2 {
		probes, half := keys[(left-1)/2:], (left+1)/2
		for i := range rows {
			places[i] += half & -below(probes[places[i]], rows[i].Key)
		}
	}
}

// below is 1 if a is less than b, and otherwise 0.
func below(a, b hop.Key) int {
	_, borrow := bits.Sub64(uint64(a), uint64(b), 0)
	return int(borrow)
}

// dropZeros is slices.DeleteFunc without a branch, which a correction's scattered
// zeros would keep mispredicting.
func dropZeros(rows *collapse.Hops) {
	keys, counts, kept := rows.Keys, rows.Counts, 0
	for i, c := range counts {
		keys[kept], counts[kept] = keys[i], c
		kept += 1 - isZero(c.Flows)
	}
	*rows = rows.Slice(0, kept)
}
