package join

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// Traits is all that a count needs of a flow besides its time and its addresses: the
// destination's port, and above it the marks that the batch gave it.
//
// A flow and the index carry only a code for them. So a further mark needs a bit more
// in markBits, and an entry in measured.
type traits uint32

const (
	portBits = 16
	markBits = 1
	codeBits = portBits + markBits
)

func (t traits) port() uint16 { return uint16(t) }

// measured has, for each measure of a hop.Count, the marks of the flows that add to it.
var measured = [hop.Measures]traits{0, wire.MarkFailed << portBits}

// A codebook numbers the traits of one block's flows. Few ports are in use, so a code
// leaves most of an index's record to the time.
type codebook struct {
	traits []traits // By code.
	// codes has one more than the code of each that is in the book.
	codes *[1 << codeBits]uint32
}

func (b *codebook) reset() {
	if b.codes == nil {
		b.codes = new([len(b.codes)]uint32)
	}
	for _, t := range b.traits {
		b.codes[t] = 0
	}
	b.traits = b.traits[:0]
}

// encode returns the code of each flow's traits, in dst's memory. Marks may be nil.
func (b *codebook) encode(dst, ports, marks []uint32) []uint32 {
	dst = slices.Grow(dst[:0], len(ports))[:len(ports)]
	codes := b.codes
	for i, port := range ports {
		t := traits(uint16(port))
		if i < len(marks) {
			t |= traits(marks[i]%(1<<markBits)) << portBits
		}
		if codes[t] == 0 {
			b.traits = append(b.traits, t)
			codes[t] = uint32(len(b.traits))
		}
		dst[i] = codes[t] - 1
	}
	return dst
}

// A joined flow is ready to be moved.
type joined struct {
	time hop.Time
	hop  hop.Key
	traits
}

func (j *joined) set(f *flow, caller, callee hop.Party, book []traits) {
	t := book[f.code()]
	j.time, j.hop, j.traits = f.time, hop.NewKey(caller, callee, t.port()), t
}
