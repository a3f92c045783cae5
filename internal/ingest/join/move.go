package join

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// errTooCoarse means that an owner changed within the tick of an indexed flow.
var errTooCoarse = errors.New("the address index can't tell which side of a change a flow is on")

// Move adds to t the corrections for a block that was last attributed at position
// from: for each flow whose hop has changed, -1 on the old and +1 on the new. Both
// ends of a flow are judged together. After an error, t holds only some of them.
//
// It uses the block's index. If that is missing, damaged or too coarse, it attributes
// the whole block again, which also makes a new index.
func (j *Joiner) Move(t *Tally, b Block, from lease.Position) error {
	if !j.findChanged(b, from) {
		return j.owners.err
	}
	slices.Sort(j.changed)
	if ix := j.index(b); ix != nil && j.lookUp(ix) == nil {
		for _, m := range j.moved {
			c := t.counter(m.window, false)
			c.add(j.was[m.from:m.to], -1)
			c.add(j.is[m.from:m.to], 1)
		}
		return j.owners.err
	}
	if err := j.attributeBlock(b, func() { j.diff.update(j.owners, from, j.settled) }); err != nil {
		return err
	}
	for chunk := range j.grid.all {
		j.correctChunk(t, chunk)
	}
	return j.owners.err
}

func (j *Joiner) correctChunk(t *Tally, chunk []flow) {
	for w, flows := range byWindow(chunk) {
		if w.Start() >= j.diff.floor {
			j.correct(t.counter(w, false), flows)
		}
	}
}

// MustRead reports whether Move is sure to read the whole block from the log.
func (j *Joiner) MustRead(b Block, from lease.Position) bool {
	return j.index(b) == nil && j.findChanged(b, from)
}

func (j *Joiner) index(b Block) *index {
	if ix := j.indexes[b.ID]; ix != nil && ix.generation == j.owners.generation {
		return ix
	}
	return nil
}

// findChanged lists the addresses whose owners differ, during the block, from those
// at position from. It reports whether there are any.
func (j *Joiner) findChanged(b Block, from lease.Position) bool {
	j.diff.update(j.owners, from, j.settled)
	j.changed = j.changed[:0]
	for i := range j.diff.changes {
		if c := &j.diff.changes[i]; c.touches(b) {
			j.changed = append(j.changed, c.id)
		}
	}
	return len(j.changed) > 0
}

// correct moves a chunk of joined flows from the hops that they had before the diff.
func (j *Joiner) correct(c *counter, flows []flow) {
	var was, is [chunkFlows]hop.Key
	n := 0
	for i := range flows {
		f := &flows[i]
		old := hop.NewKey(j.diff.partyWas(f.ends[source].id(), f.time, f.ends[source].party()),
			j.diff.partyWas(f.ends[destination].id(), f.time, f.ends[destination].party()), f.port())
		if key := f.hop(); old != key {
			was[n], is[n] = old, key
			n++
		}
	}
	c.add(was[:n], -1)
	c.add(is[:n], 1)
}

// moves is what a lookup has found: flow i goes from hop was[i] to hop is[i].
type moves struct {
	was, is []hop.Key
	moved   []movedRun
}

// A movedRun is the moves [from, to), which are all in one window.
type movedRun struct {
	window   hop.Window
	from, to int
}

func (m *moves) addMove(w hop.Window, was, is hop.Key) {
	if n := len(m.moved); n == 0 || m.moved[n-1].window != w || m.moved[n-1].to-m.moved[n-1].from == chunkFlows {
		m.moved = append(m.moved, movedRun{w, len(m.was), len(m.was)})
	}
	m.was, m.is = append(m.was, was), append(m.is, is)
	m.moved[len(m.moved)-1].to++
}

func (j *Joiner) lookUp(ix *index) error {
	j.was, j.is, j.moved, j.found = j.was[:0], j.is[:0], j.moved[:0], j.found[:0]
	j.buckets = ix.buckets(j.buckets[:0], j.changed)
	j.touched.reset(len(j.owners.slots))
	for _, id := range j.changed {
		j.touched.add(id)
	}
	err := ix.read(&j.readBuffer, j.buckets, func(bucket int, records []byte) error {
		j.findIn(ix.layout, bucket, records)
		if len(j.found) < chunkFlows {
			return nil
		}
		return j.moveFound()
	})
	if err != nil {
		return err
	}
	return j.moveFound()
}

// findIn adds to found the records of one bucket whose own address is in touched.
func (j *Joiner) findIn(l layout, bucket int, records []byte) {
	touched, first, mask := j.touched, l.own(bucket, 0), addrID(1)<<l.lowBits-1
	for ; len(records) >= recordBytes; records = records[recordBytes:] {
		word := binary.LittleEndian.Uint64(records)
		if !touched.has(first | addrID(word)&mask) {
			continue
		}
		// A flow with a change at both ends is found twice, and moved by its source.
		if r := l.unpack(bucket, word); r.last >= j.diff.floor && (!r.ownIsDst || !touched.has(r.other)) {
			j.found = append(j.found, r)
		}
	}
}

func (j *Joiner) moveFound() error {
	for found := range slices.Chunk(j.found, chunkFlows) {
		// As in resolve, fetch the other ends' slots first, so that the misses overlap.
		for i := range found {
			j.owners.touched += j.owners.slots[found[i].other] + slot(j.owners.last[found[i].other].at)
		}
		for i := range found {
			r := &found[i]
			src, dst := r.own, r.other
			if r.ownIsDst {
				src, dst = dst, src
			}
			if r.first.Window() != r.last.Window() {
				return errTooCoarse
			}
			srcWas, srcIs, srcSure := j.partiesDuring(src, r)
			dstWas, dstIs, dstSure := j.partiesDuring(dst, r)
			if !srcSure || !dstSure {
				return errTooCoarse
			}
			if was, is := hop.NewKey(srcWas, dstWas, r.port), hop.NewKey(srcIs, dstIs, r.port); was != is {
				j.addMove(r.first.Window(), was, is)
			}
		}
	}
	j.found = j.found[:0]
	return nil
}

// partiesDuring returns who had an address at a record's time by the earlier position
// and by the later, and false if either changes within its tick.
func (j *Joiner) partiesDuring(id addrID, r *record) (was, is hop.Party, sure bool) {
	is, until := j.owners.partyAt(id, r.first)
	c := j.diff.find(id)
	if c == nil {
		return is, is, until > r.last
	}
	was, wasUntil := spanAt(c.was, r.first)
	return was, is, min(until, wasUntil) > r.last
}
