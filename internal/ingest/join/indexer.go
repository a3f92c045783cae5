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
	// pairs has both ends of the flows between listed IPs, and strays those of the others, whose
	// unlisted ends are in spelled. A lane has the ids that agree from bit laneAt on.
	pairs            lanes[draft]
	strays           lanes[strayDraft]
	laneAt           uint
	flows            int
	spelled, records []byte
	requests         requestIndexer
}

// A draft is a record that has yet to be packed and placed.
type draft struct {
	own addressID
	// other is twice the other end's id, plus the own end.
	other uint32
	stamp stamp
}

type strayDraft struct {
	draft
	spelledAt, spelledBytes uint32
}

// writeBytes is about how much of an index is written at a time, while it is still in the processor's cache.
const writeBytes = 128 << 10

// start begins a block whose ids are t's.
func (x *indexer) start(b Block, t *table) {
	x.block, x.flows, x.spelled = b, 0, x.spelled[:0]
	x.pairs.reset()
	x.pairs.expect(2 * int(b.Flows))
	x.strays.reset()
	x.requests.start()
	l := newLayout(b, len(t.slots))
	n := l.bucket(l.ids) + 1
	x.laneAt = max(l.lowBits+laneBits, width(int(l.ids))) - laneBits
	x.ix = &index{
		layout: l, starts: make([]uint32, n+1), sums: make([]uint32, n), present: l.makePresent(),
		table: t, listed: t.used, latest: b.Latest,
	}
}

// add takes a chunk of flows.
func (x *indexer) add(flows []flow, wide wideAddresses) {
	x.flows += len(flows)
	x.pairs.open()
	var strays [chunkFlows]uint8
	n := x.pairUp(&strays, flows)
	if n > 0 {
		x.strays.open()
	}
	for _, i := range strays[:n] {
		x.addStray(&flows[i], wide)
	}
}

// pairUp takes the flows between listed IPs. It lists the others in strays, and returns how many they
// are. It makes no call, and so keeps its state in registers.
//
//go:noinline
func (x *indexer) pairUp(strays *[chunkFlows]uint8, flows []flow) (n int) {
	toLane, base, shift := uint64(1)<<32>>(x.laneAt&63), x.ix.base, x.ix.stampShift
	for i := range flows {
		f := &flows[i]
		if !f.listed() {
			strays[uint8(n)] = uint8(i)
			n++
			continue
		}
		src, dst, s := f.ends[source].id(), f.ends[destination].id(), stampOf(f, base, shift)
		x.pairs.claim(uint(uint64(src)*toLane>>32)).set(source, src, dst, s)
		x.pairs.claim(uint(uint64(dst)*toLane>>32)).set(destination, dst, src, s)
	}
	return n
}

func (d *draft) set(e end, own, other addressID, s stamp) {
	d.own, d.other, d.stamp = own, 2*uint32(other)+uint32(e), s
}

func (x *indexer) addStray(f *flow, wide wideAddresses) {
	ix, before := x.ix, len(x.spelled)
	var ids [2]addressID
	for e, w := range &f.ends {
		if ids[e] = w.id(); !w.hasID() {
			x.spelled, ids[e] = appendSpelled(x.spelled, w, wide), ix.hashedID(wide.key(w))
		}
	}
	for e := range end(2) {
		d := x.strays.claim(uint(ids[e] >> (x.laneAt & 31)))
		d.set(e, ids[e], ids[1-e], stampOf(f, ix.base, ix.stampShift))
		d.spelledAt, d.spelledBytes = uint32(before), uint32(len(x.spelled)-before)
	}
}

// end follows the block's last flows, which d decoded.
func (x *indexer) end(d *decoder) {
	if n := x.flows + len(x.requests.filed) - d.mirrors; int64(n) != x.block.Flows {
		panic(fmt.Sprintf("BUG: read %d of a block's %d flows", n, x.block.Flows))
	}
	x.ix.book, x.ix.networks = slices.Clone(d.book.traits), maps.Clone(d.networks)
}

// finish returns the index of a block that has ended, and the size of its records, which it passes to write in order.
func (x *indexer) finish(write func(records []byte, at uint32) error) (_ *index, size uint32, _ error) {
	ix := x.ix
	x.ix = nil
	ix.fit(len(ix.book))
	perLane, records := 1<<(x.laneAt-ix.lowBits), x.records[:0]
	for lane, first := 0, 0; first < len(ix.sums); lane, first = lane+1, first+perLane {
		records = x.sortLane(records, ix, lane, first, min(first+perLane, len(ix.sums)))
		if x.records = records; len(records) >= writeBytes || first+perLane >= len(ix.sums) {
			if err := write(records, size); err != nil {
				return nil, 0, err
			}
			size, records = size+uint32(len(records)), records[:0]
		}
	}
	if ix.requests, x.records = x.requests.finish(records, size); ix.requests == nil {
		return ix, size, nil
	}
	return ix, size + uint32(len(x.records)), write(x.records, size)
}

// sortLane appends the records of a lane, which has the buckets [first, end), to those that are yet to be written.
func (x *indexer) sortLane(records []byte, ix *index, lane, first, end int) []byte {
	// ix.starts[i+1] first counts the bytes of bucket i, then says where in records its next one goes, and so ends as the start of bucket i+1.
	next, unwritten := ix.starts[1:], uint32(len(records))
	for drafts := range x.pairs.of(lane) {
		ix.measure(drafts)
	}
	for strays := range x.strays.of(lane) {
		for i := range strays {
			d := &strays[i]
			next[ix.bucket(d.own)] += wordBytes + d.spelledBytes
			setPresent(ix.present, d.own, ix.presentScale())
		}
	}
	at := unwritten
	for i := first; i < end; i++ {
		next[i], at = at, at+next[i]
	}
	records = slices.Grow(records, int(at-unwritten))[:at]
	p := ix.packer()
	for drafts := range x.pairs.of(lane) {
		p.place(records, next, drafts)
	}
	for strays := range x.strays.of(lane) {
		for i := range strays {
			d := &strays[i]
			record := records[next[ix.bucket(d.own)]:]
			next[ix.bucket(d.own)] += wordBytes + d.spelledBytes
			binary.LittleEndian.PutUint64(record, p.word(&d.draft))
			copy(record[wordBytes:], x.spelled[d.spelledAt:][:d.spelledBytes])
		}
	}
	written, from := ix.starts[first]-unwritten, unwritten
	for i := first; i < end; i++ {
		ix.sums[i] = platform.Checksum(0, records[from:next[i]])
		from, next[i] = next[i], next[i]+written
	}
	return records
}

// measure adds some records to the sizes of their buckets, and to what is present.
//
//go:noinline
func (ix *index) measure(drafts []draft) {
	sizes, scale, present, presentScale := ix.starts[1:], ix.scale(), ix.present, ix.presentScale()
	for i := range drafts {
		sizes[uint64(drafts[i].own)*scale>>32] += wordBytes
		setPresent(present, drafts[i].own, presentScale)
	}
}

// place puts each record at the next place of its bucket.
//
//go:noinline
func (p *packer) place(records []byte, next []uint32, drafts []draft) {
	for i := range drafts {
		d := &drafts[i]
		head := &next[uint64(d.own)*p.scale>>32]
		at := int(*head)
		*head += wordBytes
		binary.LittleEndian.PutUint64(records[at:at+wordBytes:at+wordBytes], p.word(d))
	}
}
