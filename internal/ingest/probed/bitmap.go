package probed

import (
	"encoding/binary"
	"net/netip"
)

// maxPages bounds a table's bitmaps at 8 MB, which is four times all of 10.0.0.0/8.
const maxPages = 1024

// A bitmap is a set of IPv4 addresses, with a page for each /16 that has any.
type (
	bitmap map[uint32]*page // Maps are slower with smaller keys.
	page   [1 << 16 / 64]uint64
)

func fromHalves(high, low uint16) netip.Addr {
	return netip.AddrFrom4([4]byte{byte(high >> 8), byte(high), byte(low >> 8), byte(low)})
}

func blockOf(a netip.Addr) uint16 {
	ip := a.As4()
	return binary.BigEndian.Uint16(ip[:])
}

// add reports false for a range that it can't hold.
func (b *bitmap) add(p netip.Prefix, pagesLeft *int) bool {
	if !p.Addr().Is4() || p.Bits() < 16 {
		return false
	}
	ip := p.Addr().As4()
	high, low := uint32(binary.BigEndian.Uint16(ip[:])), binary.BigEndian.Uint16(ip[2:])
	words := (*b)[high]
	if words == nil {
		if *pagesLeft == 0 {
			return false
		}
		if *b == nil {
			*b = bitmap{}
		}
		words = new(page)
		(*b)[high] = words
		*pagesLeft--
	}
	size := 1 << (32 - p.Bits())
	for i := int(low); i < int(low)+size; i += 64 {
		words[i/64] |= (1<<min(size, 64) - 1) << (i % 64)
	}
	return true
}

func (p *page) has(low uint16) bool { return p != nil && p[low/64]>>(low%64)&1 != 0 }

// hasAll takes a run's low halves. With no branch on a bit, its cache misses overlap.
func (p *page) hasAll(lows []byte) bool {
	if p == nil {
		return false
	}
	all, bit := uint64(1), func(low uint16) uint64 { return p[low/64] >> (low % 64) }
	for ; len(lows) >= 8; lows = lows[8:] {
		four := binary.LittleEndian.Uint64(lows)
		all &= bit(uint16(four)) & bit(uint16(four>>16)) & bit(uint16(four>>32)) & bit(uint16(four>>48))
	}
	for ; len(lows) >= 2; lows = lows[2:] {
		all &= bit(binary.LittleEndian.Uint16(lows))
	}
	return all != 0
}
