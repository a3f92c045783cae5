package probe

import (
	"cmp"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// An interval has the times of a first and a last call, and includes both. The zero period is empty.
type interval struct{ first, last int64 }

func (p interval) with(o interval) interval {
	return interval{min(cmp.Or(p.first, o.first), cmp.Or(o.first, p.first)), max(p.last, o.last)}
}

// from returns the part of p that is no earlier than a time.
func (p interval) from(nanos int64) interval {
	if p.last < nanos {
		return interval{}
	}
	return interval{max(p.first, nanos), p.last}
}

// A key is an address with no pointer in it, for the collector to follow.
type key struct{ high, low uint64 }

func keyOf(a netip.Addr) key {
	b := a.As16()
	return key{binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])}
}

func (k key) addr() netip.Addr {
	var b [16]byte
	binary.BigEndian.PutUint64(b[:], k.high)
	binary.BigEndian.PutUint64(b[8:], k.low)
	return netip.AddrFrom16(b).Unmap()
}

// intervals has when some addresses had calls.
type intervals map[key]interval

func (ps intervals) addresses() (list wire.Addresses) {
	for _, k := range slices.SortedFunc(maps.Keys(ps), func(a, b key) int { return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low)) }) {
		list.Add(k.addr())
	}
	return list
}
