package join

import (
	"encoding/binary"
	"math/bits"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	wordBytes = 8
	// bucketFlows sets the number of a section's buckets, a power of two. Each then has 32 to
	// 64 flows at each of its ends on average, and costs 16 to 40 bytes of memory.
	bucketFlows = 64
	// tickAlign divides a window's length, so no tick of up to that size spans two windows.
	tickAlign = 1 << 10
)

// A layout places the fields of a record, which starts with a word. From its lowest bit, that
// has: the low bits of the id of one end, the record's own; the code of the flow's
// traits; whether the own end is the destination; the other end's id; and the time, in as many
// bits as are left. The record's bucket gives the rest of its own id.
//
// An unlisted end has a hashed id, which others may share, and its address is spelled out
// after the word, the source's first.
type layout struct {
	// The table's ids are below hashed. From there to ids are the hashed ones, odd if wide.
	hashed, ids              addressID
	lowBits, otherAt, tickAt uint
	// A record's time is in ticks of 2^tickShift ns since base, and a stamp's in ticks of
	// 2^stampShift. The last is span.
	base                  hop.Time
	span                  uint64
	stampShift, tickShift uint
}

// A stamp is the code of a flow's traits, and above it the flow's time.
type stamp uint64

func width(n int) uint { return uint(bits.Len(uint(n))) }

// newLayout returns one for b, given the size of the table. It can stamp flows and find
// their buckets at once, and make words after fit.
func newLayout(b Block, slots int) layout {
	// Hashed ids have about as many records each as the table's, if a third of the flows have one.
	ids := slots + max(slots/4, int(b.Flows)/16)&^1 + 2
	l := layout{hashed: addressID(slots), ids: addressID(ids), base: b.Earliest &^ (tickAlign - 1)}
	l.lowBits = min(width(ids>>width(int(b.Flows)/bucketFlows)), 62-codeBits-width(ids))
	l.span = uint64(b.Latest - l.base)
	l.stampShift = uint(bits.Len64(l.span >> (64 - codeBits)))
	return l
}

// fit gives the time all the bits that some number of codes leave.
func (l *layout) fit(codes int) {
	l.otherAt = l.lowBits + 1 + width(codes-1)
	l.tickAt = l.otherAt + width(int(l.ids))
	l.tickShift = max(l.stampShift, uint(bits.Len64(l.span>>(64-l.tickAt))))
}

func (l *layout) bucket(own addressID) int { return int(own >> (l.lowBits & 31)) }

func stampOf(f *flow, base hop.Time, shift uint) stamp {
	return stamp(f.time-base)>>(shift&63)<<codeBits | stamp(f.code())
}

// scale times an id has the bucket from bit 32 on. A product is quicker than a shift by a variable.
func (l *layout) scale() uint64 { return 1 << 32 >> (l.lowBits & 63) }

// A packer makes the words of a layout's records.
type packer struct {
	scale, ownMask, toCode, toEnd, toTick uint64
	fromStamp                             uint
}

func (l *layout) packer() packer {
	return packer{
		scale: l.scale(), ownMask: 1<<l.lowBits - 1, toCode: 1 << l.lowBits, toEnd: 1 << (l.otherAt - 1), toTick: 1 << l.tickAt,
		fromStamp: codeBits + l.tickShift - l.stampShift,
	}
}

func (p *packer) word(d *draft) uint64 {
	s := uint64(d.stamp)
	return s>>(p.fromStamp&63)*p.toTick | uint64(d.other)*p.toEnd | s%(1<<codeBits)*p.toCode | uint64(d.own)&p.ownMask
}

func (l *layout) own(bucket int, word uint64) addressID {
	return addressID(bucket<<(l.lowBits&31)) | addressID(word)&(1<<(l.lowBits&31)-1)
}

func (l *layout) ownEnd(word uint64) end { return end(word >> ((l.otherAt - 1) & 63) & 1) }

func (l *layout) other(word uint64) addressID {
	return addressID(word & (1<<(l.tickAt&63) - 1) >> (l.otherAt & 63))
}

// time returns the start of a record's tick.
func (l *layout) time(word uint64) hop.Time {
	return l.base + hop.Time(word>>(l.tickAt&63))<<(l.tickShift&63)
}

// setFlow sets f to a record's flow, given the words for its ends.
func (l *layout) setFlow(f *flow, word uint64, src, dst endWord) {
	f.time = l.time(word)
	f.ends[source], f.ends[destination] = src, endWord(l.code(word))<<nameBits|dst
}

func (l *layout) code(word uint64) uint64 {
	return word & (1<<((l.otherAt-1)&63) - 1) >> (l.lowBits & 63)
}

// hashedID returns the id of an unlisted address.
func (l *layout) hashedID(key slot) addressID {
	n, _ := bits.Mul64(key.hash(), uint64(l.ids-l.hashed)/2)
	return l.hashed + 2*addressID(n) + addressID(oneIf(key.isWide()))
}

// A narrow address is spelled as its name in an endWord, and a wide one as its IP and network.
const (
	narrowBytes = 5
	wideBytes   = 18
)

// spelledBytes returns how many bytes an end adds to a record.
func (l *layout) spelledBytes(id addressID) uint32 {
	return uint32(oneIf(id >= l.hashed)) * (narrowBytes + uint32(id&1)*(wideBytes-narrowBytes))
}

// appendSpelled appends the address of an end that has no id.
func appendSpelled(dst []byte, w endWord, wide wideAddresses) []byte {
	le, a := binary.LittleEndian, wide.at(w)
	if a == nil {
		return append(le.AppendUint32(dst, uint32(w)), byte(w&spaceMask>>spaceAt))
	}
	dst = le.AppendUint64(dst, uint64(a.IP[0])|uint64(a.IP[1])<<32)
	dst = le.AppendUint64(dst, uint64(a.IP[2])|uint64(a.IP[3])<<32)
	return le.AppendUint16(dst, uint16(a.Network))
}

// addSpelled returns the word for the address that is all of data.
func (w *wideAddresses) addSpelled(data []byte) endWord {
	le := binary.LittleEndian
	if len(data) == narrowBytes {
		return endWord(data[4])<<spaceAt | endWord(le.Uint32(data))
	}
	*w = append(*w, address.Address{})
	a := &(*w)[len(*w)-1]
	for i := range a.IP {
		a.IP[i] = le.Uint32(data[4*i:])
	}
	a.Network = address.Network(le.Uint16(data[16:]))
	return wideSpace | endWord(len(*w)-1)
}
