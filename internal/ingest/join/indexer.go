package join

import (
	"encoding/binary"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// An indexer sorts a block's flows into an index, once their ends have been looked up.
type indexer struct {
	block Block
	ix    *index
	// strays has the flows with an unlisted end.
	strays  []flow
	records []byte
}

// newSection returns one that is ready for note.
//
// Until seal, starts is one longer and is used to sort. First starts[i+2] counts the bytes
// of bucket i. Then starts[i+1] is where its next record goes, and so ends as the start of
// bucket i+1.
func newSection(l layout, ids int) section {
	n := ids>>l.lowBits + 1
	return section{layout: l, starts: make([]uint32, n+2), sums: make([]uint32, n), present: make([]uint64, n)}
}

// allot ends the counting, gives the buckets their places from start on, and returns their end.
func (s *section) allot(start uint32) uint32 {
	s.starts[0] = start
	for i := 1; i < len(s.starts); i++ {
		s.starts[i] += s.starts[i-1]
	}
	return s.starts[len(s.starts)-1]
}

func (s *section) seal(records []byte) {
	s.starts = s.starts[:len(s.starts)-1]
	for i := range s.sums {
		s.sums[i] = platform.Checksum(0, records[s.starts[i]:s.starts[i+1]])
	}
}

// start begins a block whose flows d has decoded, and whose ids are t's.
func (x *indexer) start(b Block, t *table, d *decoder) {
	ids := len(t.slots)
	x.block, x.strays = b, x.strays[:0]
	x.ix = &index{table: t, listed: t.used, book: slices.Clone(d.book.traits), unleased: d.unleased, latest: b.Latest}
	x.ix.pairs = newSection(newLayout(b, int(b.Flows), ids, len(x.ix.book), ids), ids)
}

// note counts the records of a chunk of flows. It takes out the strays, and returns the rest.
func (x *indexer) note(flows []flow) []flow {
	sizes, low, n := x.ix.pairs.starts[2:], x.ix.pairs.lowBits&31, 0
	for i := range flows {
		f := &flows[i]
		if !f.listed() {
			x.strays = append(x.strays, *f)
			continue
		}
		sizes[f.ends[source].id()>>low] += wordBytes
		sizes[f.ends[destination].id()>>low] += wordBytes
		if n != i {
			flows[n] = *f
		}
		n++
	}
	return flows[:n]
}

// finish returns the index of the flows that were noted, and its records.
func (x *indexer) finish(g *grid, wide wideAddresses) (*index, []byte) {
	ix, ids := x.ix, len(x.ix.table.slots)
	x.ix = nil
	ix.strays = newSection(newLayout(x.block, len(x.strays), ids, len(ix.book), maxForm), ids)
	for i := range x.strays {
		f := &x.strays[i]
		_, own := strayEnd(f, ix.nobody())
		ix.strays.starts[2+own>>ix.strays.lowBits] += uint32(strayBytes(f, wide))
	}
	size := int(ix.strays.allot(ix.pairs.allot(0)))
	if cap(x.records) < size {
		x.records = platform.MakeTable[byte](size + size/8)
	}
	records := x.records[:size]
	for s := range stripes {
		if starts := stripeOf(ix.pairs.starts, s); len(starts) > 0 {
			platform.Warm(records[starts[0]:starts[len(starts)-1]])
		}
		for _, e := range [...]end{source, destination} {
			for chunk := range g.stripe(e, s) {
				ix.pairs.placePairs(records, *chunk, e)
			}
		}
	}
	for i := range x.strays {
		ix.strays.placeStray(records, &x.strays[i], ix.nobody(), wide)
	}
	ix.pairs.seal(records)
	ix.strays.seal(records)
	return ix, records
}

func (s *section) placePairs(records []byte, flows []flow, e end) {
	var words [chunkFlows]uint64
	var ids [chunkFlows]addressID
	e &= 1
	l := s.layout
	for i := range flows {
		f := &flows[i]
		own := f.ends[e].id()
		words[uint8(i)], ids[uint8(i)] = l.word(f, e, own, uint32(f.ends[e^1].id())), own
	}
	next, present := s.starts[1:], s.present
	for i, id := range ids[:len(flows)] {
		bucket := id >> (l.lowBits & 31)
		at := int(next[bucket])
		next[bucket] += wordBytes
		present[bucket] |= l.presentBit(id)
		binary.LittleEndian.PutUint64(records[at:at+wordBytes:at+wordBytes], words[i])
	}
}

// strayEnd returns the own end of a stray's record, and its id.
func strayEnd(f *flow, nobody addressID) (end, addressID) {
	for e, w := range f.ends {
		if w.hasID() {
			return end(e), w.id()
		}
	}
	return source, nobody
}

func strayBytes(f *flow, wide wideAddresses) int {
	n := wordBytes - 4 // The word has one form.
	for _, w := range f.ends {
		switch {
		case w.hasID():
		case w.isWide():
			n += 4 + ipBytes(formOf(&wide[uint32(w)]))
		default:
			n += 4 + 4
		}
	}
	return n
}

func (s *section) placeStray(records []byte, f *flow, nobody addressID, wide wideAddresses) {
	e, own := strayEnd(f, nobody)
	bucket, other := own>>s.lowBits, wide.address(f.ends[e^1])
	placed := binary.LittleEndian.AppendUint64(records[:s.starts[bucket+1]], s.word(f, e, own, formOf(&other)))
	placed = appendIP(placed, &other)
	if own == nobody {
		src := wide.address(f.ends[source])
		placed = appendIP(binary.LittleEndian.AppendUint32(placed, formOf(&src)), &src)
	}
	s.starts[bucket+1] = uint32(len(placed))
	s.present[bucket] |= s.presentBit(own)
}
