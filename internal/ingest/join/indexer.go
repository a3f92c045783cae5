package join

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// An indexer sorts a block's flows into an index, once their ends have been looked up.
type indexer struct {
	block Block
	// ix is the block's index until it is finished, and then nil.
	ix *index
	// pairs has the flows between listed IPs, and strays the others, whose unlisted ends
	// are in spelled, in order.
	pairs, strays    []pair
	spelled, records []byte
	requests         requestIndexer
}

type pair struct {
	ids   [2]addressID
	stamp stamp
}

// start begins a block whose ids are t's.
//
// Until finish returns, the index's starts is one longer and is used to sort. First
// starts[i+2] counts the bytes of bucket i. Then starts[i+1] is where its next record goes,
// and so ends as the start of bucket i+1.
func (x *indexer) start(b Block, t *table) {
	x.block, x.pairs, x.strays, x.spelled = b, slices.Grow(x.pairs[:0], int(b.Flows)), x.strays[:0], x.spelled[:0]
	x.requests.start()
	l := newLayout(b, len(t.slots))
	n := l.bucket(l.ids) + 1
	x.ix = &index{
		layout: l, starts: make([]uint32, n+2), sums: make([]uint32, n), present: make([]uint64, n),
		table: t, listed: t.used, latest: b.Latest,
	}
}

// add takes a chunk of flows.
func (x *indexer) add(flows []flow, wide wideAddresses) {
	x.pairs = slices.Grow(x.pairs, len(flows)) // The block's count leaves out mirrors.
	for len(flows) > 0 {
		n := x.ix.pairUp(x.pairs[len(x.pairs):][:len(flows)], flows)
		if x.pairs = x.pairs[:len(x.pairs)+n]; n < len(flows) {
			x.addStray(&flows[n], wide)
			n++
		}
		flows = flows[n:]
	}
}

// pairUp takes flows up to the first that has an unlisted end, and returns how many. It makes
// no call, and so keeps its state in registers.
func (ix *index) pairUp(pairs []pair, flows []flow) int {
	sizes, scale, base, shift := ix.starts[2:], ix.scale(), ix.base, ix.stampShift&63
	for i := range pairs {
		f, p := &flows[i], &pairs[i]
		if !f.listed() {
			return i
		}
		src, dst := f.ends[source].id(), f.ends[destination].id()
		p.ids[source], p.ids[destination], p.stamp = src, dst, stampOf(f, base, shift)
		sizes[uint64(src)*scale>>32] += wordBytes
		sizes[uint64(dst)*scale>>32] += wordBytes
	}
	return len(pairs)
}

func (x *indexer) addStray(f *flow, wide wideAddresses) {
	ix, before := x.ix, len(x.spelled)
	idOf := func(w endWord) addressID {
		if w.hasID() {
			return w.id()
		}
		x.spelled = appendSpelled(x.spelled, w, wide)
		return ix.hashedID(wide.key(w))
	}
	src, dst := idOf(f.ends[source]), idOf(f.ends[destination])
	size := uint32(wordBytes + len(x.spelled) - before)
	ix.starts[2+ix.bucket(src)] += size
	ix.starts[2+ix.bucket(dst)] += size
	x.strays = append(x.strays, pair{})
	p := &x.strays[len(x.strays)-1]
	p.ids[source], p.ids[destination], p.stamp = src, dst, stampOf(f, ix.base, ix.stampShift)
}

// end follows the block's last flows, which d decoded.
func (x *indexer) end(d *decoder) {
	if n := len(x.pairs) + len(x.strays) + len(x.requests.filed) - d.mirrors; int64(n) != x.block.Flows {
		panic(fmt.Sprintf("BUG: read %d of a block's %d flows", n, x.block.Flows))
	}
	x.ix.book, x.ix.networks = slices.Clone(d.book.traits), maps.Clone(d.networks)
}

// finish returns the index of a block that has ended, and its records.
func (x *indexer) finish() (*index, []byte) {
	ix := x.ix
	x.ix = nil
	ix.fit(len(ix.book))
	for i := 1; i < len(ix.starts); i++ {
		ix.starts[i] += ix.starts[i-1]
	}
	size := int(ix.starts[len(ix.starts)-1])
	if cap(x.records) < size {
		x.records = platform.MakeTable[byte](size + size/8)
	}
	records := x.records[:size]
	for pairs := range slices.Chunk(x.pairs, chunkFlows) {
		ix.placePairs(records, pairs)
	}
	ix.placeStrays(records, x.strays, x.spelled)
	ix.starts = ix.starts[:len(ix.starts)-1]
	for i := range ix.sums {
		ix.sums[i] = platform.Checksum(0, records[ix.starts[i]:ix.starts[i+1]])
	}
	ix.requests, x.records = x.requests.finish(records)
	return ix, x.records
}

// placePairs has short loops, so that each keeps its state in registers.
func (ix *index) placePairs(records []byte, pairs []pair) {
	var places [2 * chunkFlows]uint32
	var words [chunkFlows][2]uint64
	ix.claim(&places, pairs)
	platform.Prefetch(records, places[:2*len(pairs)])
	ix.pack(&words, pairs)
	for i := range pairs {
		i := int(uint8(i))
		src, dst := int(places[2*i]), int(places[2*i+1])
		binary.LittleEndian.PutUint64(records[src:src+wordBytes:src+wordBytes], words[i][source])
		binary.LittleEndian.PutUint64(records[dst:dst+wordBytes:dst+wordBytes], words[i][destination])
	}
}

// claim gives each end of some pairs the next place in its bucket.
func (ix *index) claim(places *[2 * chunkFlows]uint32, pairs []pair) {
	next, scale := ix.starts[1:], ix.scale()
	present := ix.present[:len(next)-1]
	for i := range pairs {
		i, ids := int(uint8(i)), pairs[i].ids
		src, dst := uint64(ids[source])*scale, uint64(ids[destination])*scale
		present[src>>32] |= 1 << (src >> 26 % 64)
		present[dst>>32] |= 1 << (dst >> 26 % 64)
		places[2*i] = next[src>>32]
		next[src>>32] += wordBytes
		places[2*i+1] = next[dst>>32]
		next[dst>>32] += wordBytes
	}
}

func (ix *index) placeStrays(records []byte, strays []pair, spelled []byte) {
	l, next, present := ix.layout, ix.starts[1:], ix.present
	var words [chunkFlows][2]uint64
	for i := range strays {
		if i%chunkFlows == 0 {
			l.pack(&words, strays[i:min(i+chunkFlows, len(strays))])
		}
		p := &strays[i]
		n := l.spelledBytes(p.ids[source]) + l.spelledBytes(p.ids[destination])
		for e := range end(2) {
			own := p.ids[e]
			bucket := l.bucket(own)
			record := records[next[bucket]:]
			next[bucket] += wordBytes + n
			present[bucket] |= l.presentBit(own)
			binary.LittleEndian.PutUint64(record, words[i%chunkFlows][e])
			copy(record[wordBytes:], spelled[:n])
		}
		spelled = spelled[n:]
	}
}
