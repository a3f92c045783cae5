package join

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Tally sums signed counts by window and hop, so that a hot hop leaves stage 1 as
// one row however many flows it had. The zero Tally is empty.
type Tally struct {
	// counters is keyed by twice the window, plus one for late flows.
	counters map[int64]*counter
	spare    []*counter

	sum           counter
	rows, scratch []hop.Row
	digits        []uint32
}

// maxSpare keeps enough emptied counters for the windows that corrections touch.
const maxSpare = 16

func (t *Tally) counter(w hop.Window, late bool) *counter {
	key := int64(w) << 1
	if late {
		key |= 1
	}
	if c := t.counters[key]; c != nil {
		return c
	}
	if t.counters == nil {
		t.counters = map[int64]*counter{}
	}
	c := new(counter)
	if n := len(t.spare); n > 0 {
		c, t.spare = t.spare[n-1], t.spare[:n-1]
	}
	t.counters[key] = c
	return c
}

// Rows returns how many rows the tally holds, zeros included.
func (t *Tally) Rows() (n int) {
	for _, c := range t.counters {
		n += c.used
	}
	return n
}

// Drain empties the tally, and returns the deltas for each shard.
func (t *Tally) Drain(layout hop.Layout) [][]hop.Delta {
	deltas := make([][]hop.Delta, layout.Shards())
	for _, key := range slices.Sorted(maps.Keys(t.counters)) {
		c := t.counters[key]
		t.rows = c.drainQueues(c.drain(t.rows[:0]), &t.sum)
		t.sortRows()
		t.rows = combine(t.rows)
		for shard, rows := range partition(t.rows, layout.At(hop.Window(key>>1))) {
			if len(rows) > 0 {
				deltas[shard] = append(deltas[shard], hop.Delta{Window: hop.Window(key >> 1), Late: key&1 == 1, Rows: rows})
			}
		}
		if len(t.spare) < maxSpare {
			t.spare = append(t.spare, c)
		}
	}
	clear(t.counters)
	// The largest counter goes to the first window of the next step.
	slices.SortStableFunc(t.spare, func(a, b *counter) int { return len(a.cells) - len(b.cells) })
	return deltas
}

// combine adds up the sorted rows that have the same key, of which there are two at most.
func combine(rows []hop.Row) []hop.Row {
	n := 0
	for _, r := range rows {
		if n == 0 || rows[n-1].Key != r.Key {
			rows[n] = r
			n++
		} else if rows[n-1].Flows += r.Flows; rows[n-1].Flows == 0 {
			n--
		}
	}
	return rows[:n]
}

func partition(rows []hop.Row, n int) [][]hop.Row {
	shards := make([][]hop.Row, n)
	for i := range shards {
		shards[i] = make([]hop.Row, 0, len(rows)/n+len(rows)/(8*n))
	}
	for _, r := range rows {
		if !r.Key.Evidence() {
			i := r.Key.Shard(n)
			shards[i] = append(shards[i], r)
			continue
		}
		for i := range shards {
			shards[i] = append(shards[i], r)
		}
	}
	return shards
}

// sortRows is a radix sort that skips the bits in which no two keys differ.
func (t *Tally) sortRows() {
	var varying hop.Key
	for _, r := range t.rows {
		varying |= r.Key ^ t.rows[0].Key
	}
	width := min(max(bits.Len(uint(len(t.rows))), 4), 16)
	mask := hop.Key(1)<<width - 1
	t.digits = slices.Grow(t.digits[:0], 1<<width)[:1<<width]
	t.scratch = slices.Grow(t.scratch[:0], len(t.rows))[:len(t.rows)]
	for varying != 0 {
		shift := bits.TrailingZeros64(uint64(varying))
		varying &^= mask << shift
		clear(t.digits)
		for _, r := range t.rows {
			t.digits[r.Key>>shift&mask]++
		}
		var start uint32
		for digit, n := range t.digits {
			t.digits[digit], start = start, start+n
		}
		for _, r := range t.rows {
			at := &t.digits[r.Key>>shift&mask]
			t.scratch[*at] = r
			*at++
		}
		t.rows, t.scratch = t.scratch, t.rows
	}
}
