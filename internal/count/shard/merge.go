package shard

import (
	"fmt"
	"math/bits"
	"slices"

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
	sparseFrom = 128
	// runRows is how many changes wait for memory together.
	runRows = 32
	// Short of gapsEach zeros for each new row, most rows must move anyway, and looking for
	// gaps would only add to that.
	gapsEach = 3
)

// merge adds delta to t's rows. Rows whose counts fall to zero stay.
func (m *merger) merge(t *tally, delta []hop.Row) {
	m.inserts = m.inserts[:0]
	t.place(delta, func(places []uint32, rows []hop.Row) { t.emptied += m.add(t.rows, places, rows) })
	scarce := t.emptied < gapsEach*len(m.inserts)
	for inserts := m.inserts; len(inserts) > 0; {
		n := m.findGaps(t, inserts, scarce)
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

// place passes on runs of sorted changes, with the number of t's rows that sort before each. Only the newest version may.
//
// A window is seldom in the processor's cache. So three runs of changes are under way at once:
// one's keys are being fetched, the one before it has its counts fetched, and the third is added.
func (t *tally) place(delta []hop.Row, use func(places []uint32, rows []hop.Row)) {
	t.extendIndex()
	keys, dense, sparse := t.rows.Keys, len(delta) > len(t.index), len(delta)*sparseFrom < len(t.index)
	var ring [4][runRows]uint32
	run := func(i int) ([]hop.Row, []uint32) {
		rows := delta[min(len(delta), max(0, i*runRows)):min(len(delta), max(0, (i+1)*runRows))]
		return rows, ring[i&3][:len(rows)]
	}
	for i, at := 0, 0; (i-2)*runRows < len(delta); i++ {
		if rows, places := run(i); !dense {
			if sparse {
				locate(places, t.index, rows)
			} else {
				at = seek(places, t.index, at, rows)
			}
			fetchBlocks(places, keys)
		}
		rows, places := run(i - 1)
		if dense {
			at = seek(places, keys, at, rows)
		} else {
			refine(places, keys, rows)
		}
		platform.Prefetch(t.rows.Counts, places)

		rows, places = run(i - 2)
		use(places, rows)
	}
}

// lookUp sets each of counts to t's count of the hop of a sorted row. T may be nil.
func (t *tally) lookUp(counts []hop.Count, rows []hop.Row) {
	if clear(counts); t == nil {
		return
	}
	rest := counts
	t.place(rows, func(places []uint32, run []hop.Row) { rest = addFound(rest, t.rows, places, run) })
	for _, list := range t.amends {
		lookUpIn(counts, list, rows)
	}
}

// lookUpIn is lookUp for a list with no index, and adds to the counts.
func lookUpIn(counts []hop.Count, list collapse.Hops, rows []hop.Row) {
	var space [runRows]uint32
	dense, at := len(rows)*blockKeys > list.Len(), 0
	for run := range slices.Chunk(rows, runRows) {
		places := space[:len(run)]
		if dense {
			at = seek(places, list.Keys, at, run)
		} else {
			locate(places, list.Keys, run)
		}
		counts = addFound(counts, list, places, run)
	}
}

// addFound adds to the first counts those of a run's hops that are at their places, and returns the others.
func addFound(counts []hop.Count, list collapse.Hops, places []uint32, run []hop.Row) []hop.Count {
	for i, at := range places {
		if int(at) < list.Len() && list.Keys[at] == run[i].Key {
			counts[i] = counts[i].Plus(list.Counts[at])
		}
	}
	return counts[len(run):]
}

// fetchBlocks turns the numbers of blocks into the places where they start, and asks for their keys.
func fetchBlocks(places []uint32, keys []hop.Key) {
	for i := range places {
		places[i] *= blockKeys
	}
	platform.Prefetch(keys, places)
	platform.Prefetch(keys[min(len(keys), blockKeys/2):], places)
}

// add makes those of a run of changes that find their row, and leaves the rest in m.inserts. It returns by how many the zeros have grown.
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
// Gaps that the rows lack are added at their end, and so are all of them if zeros are scarce.
func (m *merger) findGaps(t *tally, inserts []insert, scarce bool) (n int) {
	counts, at := t.rows.Counts, inserts[0].at
	for n, m.gaps = 1, m.gaps[:0]; len(m.gaps) < n; {
		next := len(counts)
		if n < len(inserts) {
			next = inserts[n].at
		}
		if scarce {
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

// thinZeros copies rows to the start of dst, which may be the same, and returns them with their
// number of zeros. It keeps an even spread of those as gaps, up to one for every gapShare other
// rows. It takes no branch, which a correction's scattered zeros would keep mispredicting.
func thinZeros(dst, rows collapse.Hops, zeros int) (collapse.Hops, int) {
	others, kept := rows.Len()-zeros, 0
	skipped := int64(1)<<bits.Len(uint(zeros*gapShare/(others+1))) - 1
	for i, c := range rows.Counts {
		dst.Keys[kept], dst.Counts[kept] = rows.Keys[i], c
		kept += 1 - isZero(c.Flows)&^isZero(int64(i+1)&skipped)
	}
	return dst.Slice(0, kept), kept - others
}
