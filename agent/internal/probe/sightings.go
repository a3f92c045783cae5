package probe

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// sightings has when some addresses had their first and last calls.
type sightings struct {
	left, reported map[key]period
	// earliest is the first of all, or 0.
	earliest int64
}

// A period includes both its times. The zero period is empty.
type period struct{ first, last int64 }

func (p period) with(o period) period {
	return period{min(cmp.Or(p.first, o.first), o.first), max(p.last, o.last)}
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

func newSightings(expected int) sightings {
	return sightings{left: make(map[key]period, expected), reported: map[key]period{}}
}

// add adds to one of s's maps, unless that is full.
func (s *sightings) add(to map[key]period, k key, p period) bool {
	old, found := to[k]
	if !found && len(to) >= maxSighted {
		return false
	}
	to[k], s.earliest = old.with(p), min(p.first, cmp.Or(s.earliest, p.first))
	return true
}

// takeThrough removes and returns the addresses in left that are no greater than last.
func (s *sightings) takeThrough(last netip.Addr) map[key]period {
	taken, rest := map[key]period{}, newSightings(len(s.left))
	for k, p := range s.left {
		if k.addr().Compare(last) <= 0 {
			taken[k] = p
		} else {
			rest.add(rest.left, k, p)
		}
	}
	for k, p := range s.reported {
		rest.add(rest.reported, k, p)
	}
	*s = rest
	return taken
}

func ascending(seen map[key]period) (list wire.Addresses) {
	keys := make([]key, 0, len(seen))
	for k := range seen {
		keys = append(keys, k)
	}
	slices.SortFunc(keys, func(a, b key) int { return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low)) })
	for _, k := range keys {
		list.Add(k.addr())
	}
	return list
}
