package join

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// An indexer sorts a block's flows into an index, once their ends have been looked up.
type indexer struct {
	block Block
	// ix is the block's index until it is finished, and then nil.
	ix *index
	// pairs has the flows between listed IPs, and strays the others, which refer to wide.
	pairs   []pair
	strays  []flow
	wide    wideAddresses
	records []byte
}

type pair struct {
	ids   [2]addressID
	stamp stamp
}

// newSection returns one that is ready to be counted.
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

// start begins a block whose ids are t's.
func (x *indexer) start(b Block, t *table) {
	ids := len(t.slots)
	x.block, x.pairs, x.strays, x.wide = b, slices.Grow(x.pairs[:0], int(b.Flows)), x.strays[:0], x.wide[:0]
	x.ix = &index{table: t, listed: t.used, latest: b.Latest}
	x.ix.pairs = newSection(newLayout(b, int(b.Flows), ids, ids), ids)
}

// add takes a chunk of flows.
func (x *indexer) add(flows []flow, wide wideAddresses) {
	l, sizes := x.ix.pairs.layout, x.ix.pairs.starts[2:]
	pairs, n := x.pairs[:len(x.pairs)+len(flows)], len(x.pairs)
	for i := range flows {
		f := &flows[i]
		if !f.listed() {
			x.strays = append(x.strays, x.wide.adopt(f, wide))
			continue
		}
		src, dst := f.ends[source].id(), f.ends[destination].id()
		sizes[l.bucket(src)] += wordBytes
		sizes[l.bucket(dst)] += wordBytes
		p := &pairs[n]
		p.ids[source], p.ids[destination], p.stamp = src, dst, l.stamp(f)
		n++
	}
	x.pairs = pairs[:n]
}

// end follows the block's last flows, which d decoded.
func (x *indexer) end(d *decoder) {
	if n := len(x.pairs) + len(x.strays); int64(n) != x.block.Flows {
		panic(fmt.Sprintf("BUG: read %d of a block's %d flows", n, x.block.Flows))
	}
	x.ix.book, x.ix.unleased = slices.Clone(d.book.traits), d.unleased
}

// finish returns the index of a block that has ended, and its records.
func (x *indexer) finish() (*index, []byte) {
	ix, ids := x.ix, len(x.ix.table.slots)
	x.ix = nil
	ix.strays = newSection(newLayout(x.block, len(x.strays), ids, maxForm), ids)
	ix.pairs.fit(len(ix.book), ids)
	ix.strays.fit(len(ix.book), maxForm)
	for i := range x.strays {
		f := &x.strays[i]
		_, own := strayEnd(f, ix.nobody())
		ix.strays.starts[2+ix.strays.bucket(own)] += uint32(strayBytes(f, x.wide))
	}
	size := int(ix.strays.allot(ix.pairs.allot(0)))
	if cap(x.records) < size {
		x.records = platform.MakeTable[byte](size + size/8)
	}
	records := x.records[:size]
	for pairs := range slices.Chunk(x.pairs, chunkFlows) {
		ix.pairs.placePairs(records, pairs)
	}
	for i := range x.strays {
		ix.strays.placeStray(records, &x.strays[i], ix.nobody(), x.wide)
	}
	ix.pairs.seal(records)
	ix.strays.seal(records)
	return ix, records
}

func (s *section) placePairs(records []byte, pairs []pair) {
	var words [2 * chunkFlows]uint64
	var places [2 * chunkFlows]uint32
	l, next, present := s.layout, s.starts[1:], s.present
	for i := range pairs {
		p := &pairs[i]
		common, src, dst := l.common(p.stamp), p.ids[source], p.ids[destination]
		words[2*int(uint8(i))], words[2*int(uint8(i))+1] = common|l.ends(source, src, uint32(dst)), common|l.ends(destination, dst, uint32(src))
	}
	for i := range 2 * len(pairs) {
		id := pairs[i/2].ids[i%2]
		bucket := l.bucket(id)
		places[i] = next[bucket]
		next[bucket] += wordBytes
		present[bucket] |= l.presentBit(id)
	}
	for i, at := range places[:2*len(pairs)] {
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
	bucket, other := s.bucket(own), wide.address(f.ends[e^1])
	placed := binary.LittleEndian.AppendUint64(records[:s.starts[bucket+1]], s.common(s.stamp(f))|s.ends(e, own, formOf(&other)))
	placed = appendIP(placed, &other)
	if own == nobody {
		src := wide.address(f.ends[source])
		placed = appendIP(binary.LittleEndian.AppendUint32(placed, formOf(&src)), &src)
	}
	s.starts[bucket+1] = uint32(len(placed))
	s.present[bucket] |= s.presentBit(own)
}
