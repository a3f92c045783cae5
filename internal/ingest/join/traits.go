package join

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// Traits is all that a count needs of a flow besides its time and its addresses: the
// destination's port, and above it the marks that the batch gave it.
//
// A flow and the index carry only a code for them. So a further mark needs only
// an entry in sums.
type traits uint32

const (
	portBits = 16
	codeBits = portBits + wire.MarkBits
)

func (t traits) port() uint16 { return uint16(t) }

func (t traits) marks() uint32 { return uint32(t >> portBits) }

// A sum says which records add to one measure of one kind of row: those that have all of
// some marks, and none of some others.
type sum struct {
	kind          hop.Kind
	measure       int
	with, without uint32
}

func (s *sum) takes(marks uint32) bool { return marks&(s.with|s.without) == s.with }

var sums = [...]sum{
	{kind: hop.Flow, without: wire.MarksUncounted},
	{kind: hop.Flow, measure: 1, with: wire.MarkFailed, without: wire.MarksUncounted},
	{kind: hop.Witness, with: wire.MarkWitness, without: wire.MarkUndirected | wire.MarkTranslated},
	{kind: hop.Witness, measure: 1, with: wire.MarkWitness | wire.MarkFailed, without: wire.MarkUndirected | wire.MarkTranslated},
	{kind: hop.Undirected, with: wire.MarkUndirected, without: wire.MarkTranslated},
	{kind: hop.Translated, with: wire.MarkTranslated},
	{kind: hop.Translated, measure: 1, with: wire.MarkTranslated | wire.MarkFailed, without: wire.MarkWitness},
}

// A codebook numbers the traits of one block's flows. Few ports are in use, so a code
// leaves most of an index's record to the time.
type codebook struct {
	traits []traits // By code.
	// codes has one more than the code of each that is in the book. It grows with the marks that are met.
	codes []uint32
}

func (b *codebook) reset() {
	for _, t := range b.traits {
		b.codes[t] = 0
	}
	b.traits = b.traits[:0]
}

// encode returns the code of each flow's traits, in dst's memory. Marks may be nil, and union has the bits of all.
func (b *codebook) encode(dst, ports, marks []uint32, union uint32) []uint32 {
	if lacking := int(union+1)<<portBits - len(b.codes); lacking > 0 {
		b.codes = append(b.codes, make([]uint32, lacking)...)
	}
	dst = slices.Grow(dst[:0], len(ports))[:len(ports)]
	codes := b.codes
	for i, port := range ports {
		t := traits(uint16(port))
		if i < len(marks) {
			t |= traits(marks[i]) << portBits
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

func (m *mover) join(f *flow, caller, callee hop.Party) joined {
	t := m.book[f.code()]
	if t.marks()&wire.MarksUncounted == 0 && f.time >= m.portsFrom {
		return joined{f.time, hop.PortKey(caller, callee, t.port()), t}
	}
	return joined{f.time, hop.NewKey(caller, callee, t.port()), t}
}
