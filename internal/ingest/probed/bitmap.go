package probed

import (
	"encoding/binary"
	"net/netip"
)

// maxPages bounds a table's bitmaps at 8 MB, which is four times all of 10.0.0.0/8.
const maxPages = 1024

// A bitmap is a set of IPv4 addresses, with a page for each /16 that has any.
type (
	bitmap map[uint16]*page
	page   [1 << 16 / 64]uint64
)

func fromIPv4(ip uint32) netip.Addr {
	var b [4]byte
	binary.BigEndian.PutUint32(b[:], ip)
	return netip.AddrFrom4(b)
}

// add reports false for a range that it can't hold.
func (b *bitmap) add(p netip.Prefix, pagesLeft *int) bool {
	if !p.Addr().Is4() || p.Bits() < 16 {
		return false
	}
	ip := p.Addr().As4()
	high, low := binary.BigEndian.Uint16(ip[:]), binary.BigEndian.Uint16(ip[2:])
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
