package shard

import (
	"fmt"
	"math/bits"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A merger adds sorted changes to a tally's rows, in place. It keeps scratch memory.
type merger struct {
	cheap    int // See cheapRows.
	inserts  []insert
	gaps     []int
	gathered []hop.Row
}

// An insert is a new row, and the number of old rows that sort before it.
type insert struct {
	at  int
	row hop.Row
}

const (
	// blockKeys is how many keys an entry of a tally's index stands for. They are two cache lines.
	blockKeys = 16
	// A change is sparse if the index has sparseFrom entries for each of its rows. Short of that,
	// walking along them beats searching, since the processor fetches them ahead.
	sparseFrom = 64
	// lockstep is how many searches run side by side. One alone waits for memory at each step.
	lockstep = 16
)

// merge adds delta to t's rows. Rows whose counts fall to zero stay.
func (m *merger) merge(t *tally, delta []hop.Row) {
	t.extendIndex()
	m.update(t, delta)
	for inserts := m.inserts; len(inserts) > 0; {
		n := m.findGaps(t, inserts)
		m.fillGaps(t.rows, inserts[:n])
		for i := inserts[0].at / blockKeys; i < min(len(t.index), m.gaps[n-1]/blockKeys+1); i++ {
			t.index[i] = t.rows.Keys[i*blockKeys+blockKeys-1]
		}
		inserts = inserts[n:]
	}
}

// extendIndex gives each whole block its entry.
func (t *tally) extendIndex() {
	for last := (len(t.index)+1)*blockKeys - 1; last < t.rows.Len(); last += blockKeys {
		t.index = append(t.index, t.rows.Keys[last])
	}
}

// update makes the changes that find their row, and leaves the rest in m.inserts.
//
// A window is seldom in the processor's cache. So three runs of changes are under way at once:
// one's keys are being fetched, the one before it has its counts fetched, and the third is added.
func (m *merger) update(t *tally, delta []hop.Row) {
	m.inserts = m.inserts[:0]
	keys, sparse := t.rows.Keys, len(delta)*sparseFrom < len(t.index)
	var ring [4][lockstep]uint32
	run := func(i int) ([]hop.Row, []uint32) {
		rows := delta[min(len(delta), max(0, i*lockstep)):min(len(delta), max(0, (i+1)*lockstep))]
		return rows, ring[i&3][:len(rows)]
	}
	for i, block := 0, 0; (i-2)*lockstep < len(delta); i++ {
		rows, places := run(i)
		if sparse {
			locate(places, t.index, rows)
		} else {
			block = walk(places, t.index, block, rows)
		}
		platform.Prefetch(keys, places)
		platform.Prefetch(keys[min(len(keys), blockKeys/2):], places)

		rows, places = run(i - 1)
		refine(places, keys, rows)
		platform.Prefetch(t.rows.Counts, places)

		rows, places = run(i - 2)
		t.emptied += m.add(t.rows, places, rows)
	}
}

// walk finds where the block of each row starts, going on from a block. It returns the last one.
// Blocks are a few apart, so it counts the lesser of the next entries, with no branch to mispredict.
func walk(places []uint32, index []hop.Key, block int, rows []hop.Row) int {
	const near = 4
	for i := range places {
		k := rows[i].Key
		for block+near <= len(index) && index[block+near-1] < k {
			block += near
		}
		if block+near <= len(index) {
			r := (*[near]hop.Key)(index[block:])
			block += below(r[0], k) + below(r[1], k) + below(r[2], k)
		} else {
			for block < len(index) && index[block] < k {
				block++
			}
		}
		places[i] = uint32(block * blockKeys)
	}
	return block
}

// locate is walk by binary searches.
func locate(places []uint32, index []hop.Key, rows []hop.Row) {
	clear(places)
	for left := len(index); left > 0; left /= 2 {
		probes, half := index[(left-1)/2:], (left+1)/2*blockKeys
		for i := range places {
			places[i] += uint32(half & -below(probes[places[i]/blockKeys], rows[i].Key))
		}
	}
}

// refine moves each place from the start of its block to the first key that is not below its row's.
func refine(places []uint32, keys []hop.Key, rows []hop.Row) {
	for i, start := range places {
		k, block, at := rows[i].Key, keys[start:], 0
		if len(block) >= blockKeys {
			at = 4 * (below(block[3], k) + below(block[7], k) + below(block[11], k))
			r := (*[4]hop.Key)(block[at&12:])
			at += below(r[0], k) + below(r[1], k) + below(r[2], k)
		} else {
			for at < len(block) && block[at] < k {
				at++
			}
		}
		places[i] = start + uint32(at)
	}
}

// add makes a run of changes at their places, and returns by how many the zeros have grown.
func (m *merger) add(to collapse.Hops, places []uint32, rows []hop.Row) (emptied int) {
	keys, counts := to.Keys, to.Counts[:len(to.Keys)]
	for i, d := range rows {
		if at := int(places[i]); at < len(keys) && keys[at] == d.Key {
			emptied -= isZero(counts[at].Flows)
			d.Count = d.Plus(counts[at])
			counts[at] = d.Count
			emptied += isZero(d.Flows)
		} else if d.Flows != 0 {
			m.inserts = append(m.inserts, insert{at, d})
		}
		if !d.Valid() {
			panicInvalid(d.Key, d.Count)
		}
	}
	return emptied
}

func panicInvalid(k hop.Key, c hop.Count) {
	panic(fmt.Sprintf("BUG: a step leaves the hop from service %d to %d with %+v", k.Caller().Service(), k.Callee().Service(), c))
}

// isZero is 1 for a count of zero, and otherwise 0.
func isZero(flows int64) int { return int(uint64(flows-1) >> 63) }

// findGaps takes the first insert and looks on for a zero to put in its stead, and for one more
// for each insert that it passes. It returns how many it took, and leaves their gaps in m.gaps.
// Gaps that the rows lack are added at their end.
func (m *merger) findGaps(t *tally, inserts []insert) (n int) {
	counts, at := t.rows.Counts, inserts[0].at
	for n, m.gaps = 1, m.gaps[:0]; len(m.gaps) < n; {
		next := len(counts)
		if n < len(inserts) {
			next = inserts[n].at
		}
		if t.emptied == 0 {
			at = next
		}
		for at < next && counts[at].Flows != 0 {
			at++
		}
		switch {
		case at < next:
			m.gaps, at, t.emptied = append(m.gaps, at), at+1, t.emptied-1
		case n < len(inserts):
			n++
		default:
			more := n - len(m.gaps)
			t.rows = collapse.Hops{Keys: bulk.Grow(t.rows.Keys, more)[:at+more], Counts: bulk.Grow(counts, more)[:at+more]}
			for i := range more {
				m.gaps = append(m.gaps, at+i)
			}
		}
	}
	return n
}

// fillGaps makes the inserts, by moving the rows after them into m.gaps.
func (m *merger) fillGaps(rows collapse.Hops, inserts []insert) {
	gaps, end, shift := m.gaps, m.gaps[len(m.gaps)-1], 0
	move := func(from int) {
		if from < end {
			copy(rows.Keys[from+shift:], rows.Keys[from:end])
			copy(rows.Counts[from+shift:], rows.Counts[from:end])
		}
	}
	for i := len(inserts) - 1; i >= 0; i-- {
		in := &inserts[i]
		for ; len(gaps) > 0 && gaps[len(gaps)-1] >= in.at; gaps = gaps[:len(gaps)-1] {
			move(gaps[len(gaps)-1] + 1)
			end, shift = gaps[len(gaps)-1], shift+1
		}
		move(in.at)
		end, shift = in.at, shift-1
		rows.Keys[end+shift], rows.Counts[end+shift] = in.row.Key, in.row.Count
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
