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
	// 64 flows at each of its ends on average, and costs 8 bytes of memory.
	bucketFlows = 64
	// tickAlign divides a window's length, so no tick of up to that size spans two windows.
	tickAlign = 1 << 10
)

// A layout places the fields of a record's word. From its lowest bit, that has: the low
// bits of the id of one end, the record's own; whether that end is the destination; the
// code of the flow's traits; the other end; and the time, in as many bits as are left.
// The record's bucket gives the rest of the id.
type layout struct {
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

// newLayout returns one for some flows of b, whose own ids are up to ids and other ends up
// to others. It can stamp flows and find their buckets at once, and make words after fit.
func newLayout(b Block, flows, ids, others int) layout {
	l := layout{base: b.Earliest &^ (tickAlign - 1)}
	l.lowBits = min(width(ids>>width(flows/bucketFlows)), 62-codeBits-width(others))
	l.span = uint64(b.Latest - l.base)
	l.stampShift = uint(bits.Len64(l.span >> (64 - codeBits)))
	return l
}

// fit gives the time all the bits that some number of codes leave.
func (l *layout) fit(codes, others int) {
	l.otherAt = l.lowBits + 1 + width(codes-1)
	l.tickAt = l.otherAt + width(others)
	l.tickShift = max(l.stampShift, uint(bits.Len64(l.span>>(64-l.tickAt))))
}

func (l *layout) bucket(own addressID) int { return int(own >> (l.lowBits & 31)) }

func (l *layout) stamp(f *flow) stamp {
	return stamp(f.time-l.base)>>(l.stampShift&63)<<codeBits | stamp(f.code())
}

// common returns the part of a word that both ends of a flow share.
func (l *layout) common(s stamp) uint64 {
	return uint64(s)>>((codeBits+l.tickShift-l.stampShift)&63)<<(l.tickAt&63) | uint64(s)%(1<<codeBits)*2<<(l.lowBits&63)
}

// ends returns the rest of a word whose own end is e.
func (l *layout) ends(e end, own addressID, other uint32) uint64 {
	return uint64(other)<<(l.otherAt&63) | uint64(e)<<(l.lowBits&63) | uint64(own)&(1<<(l.lowBits&63)-1)
}

func (l *layout) own(bucket int, word uint64) addressID {
	return addressID(bucket<<(l.lowBits&31)) | addressID(word)&(1<<(l.lowBits&31)-1)
}

func (l *layout) ownEnd(word uint64) end { return end(word >> (l.lowBits & 63) & 1) }

func (l *layout) other(word uint64) uint32 {
	return uint32(word & (1<<(l.tickAt&63) - 1) >> (l.otherAt & 63))
}

// flow returns a record's flow, at the start of its tick, given the words for its ends.
func (l *layout) flow(word uint64, own, other endWord) flow {
	if l.ownEnd(word) == destination {
		own, other = other, own
	}
	code := word & (1<<(l.otherAt&63) - 1) >> (l.lowBits&63 + 1)
	return flow{l.base + hop.Time(word>>(l.tickAt&63))<<(l.tickShift&63), [2]endWord{own, endWord(code)<<nameBits | other}}
}

// An unlisted address is stored as its IP, in 4 or 16 bytes, and its form: twice its
// network, plus one for IPv6.
const maxForm = 2*int(address.Unleased) + 1

func formOf(a *address.Address) uint32 { return uint32(a.Network)<<1 | uint32(oneIf(!a.IP.Is4())) }

func ipBytes(form uint32) int { return 4 + 12*int(form&1) }

func appendIP(dst []byte, a *address.Address) []byte {
	for _, word := range a.IP[4-ipBytes(formOf(a))/4:] {
		dst = binary.LittleEndian.AppendUint32(dst, word)
	}
	return dst
}

// parseIP sets a to the address that starts data, and returns the rest.
func parseIP(a *address.Address, form uint32, data []byte) []byte {
	le := binary.LittleEndian
	a.IP, a.Network = ipv4(le.Uint32(data)), address.Network(form>>1)
	if form&1 == 1 {
		a.IP = address.IP{a.IP[3], le.Uint32(data[4:]), le.Uint32(data[8:]), le.Uint32(data[12:])}
	}
	return data[ipBytes(form):]
}
