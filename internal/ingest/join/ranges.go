package join

import (
	"github.com/gaissmai/bart"

	"github.com/leasemap/leasemap/internal/base/address"
)

// A rangeMap has a value for each of some ranges, and finds the longest that covers an address.
type rangeMap[T any] struct {
	networks []*bart.Table[*T] // By number. Any may be nil.
	size     int
	// Every range has at least grain host bits, so IPv4 addresses that differ only in those
	// have one answer. Known has some answers, and is emptied by a new range.
	grain uint16
	known *[1 << knownBits]knownRange[T]
}

// Up to fewRanges stay in the processor's cache.
const fewRanges = 8

// knownBits gives 512 KB, of which a lookup needs one cache line. The trie needs five or so.
const knownBits = 15

type knownRange[T any] struct {
	key   uint64 // Never zero.
	value *T
}

func (m *rangeMap[T]) network(n address.Network) *bart.Table[*T] {
	if int(n) >= len(m.networks) {
		return nil
	}
	return m.networks[n]
}

// intern returns the value of a range, which is zero at first.
func (m *rangeMap[T]) intern(r address.Address) *T {
	for len(m.networks) <= int(r.Network) {
		m.networks = append(m.networks, nil)
	}
	if m.networks[r.Network] == nil {
		m.networks[r.Network] = new(bart.Table[*T])
	}
	value, found := m.networks[r.Network].Get(r.Prefix())
	if !found {
		value = new(T)
		m.networks[r.Network].Insert(r.Prefix(), value)
		if m.size == 0 || r.HostBits < m.grain {
			m.grain = r.HostBits
		}
		m.size, m.known = m.size+1, nil
	}
	return value
}

// around returns the value of the longest range that covers a and is wider, or nil.
func (m *rangeMap[T]) around(a *address.Address) (value *T) {
	switch t := m.network(a.Network); {
	case t == nil:
	case !a.IsRange() && a.IP.Is4() && m.size > fewRanges:
		value = m.aroundIPv4(t, a)
	case !a.IsRange():
		value, _ = t.Lookup(a.IP.Netip())
	case int(a.HostBits) < a.MaxHostBits():
		value, _ = t.LookupPrefix(a.Widen(int(a.HostBits) + 1).Prefix())
	}
	return value
}

func (m *rangeMap[T]) aroundIPv4(t *bart.Table[*T], a *address.Address) *T {
	if m.known == nil {
		m.known = new([1 << knownBits]knownRange[T])
	}
	key := (uint64(a.Network)+1)<<32 | uint64(a.IP[3]>>m.grain)
	known := &m.known[key*0x9E3779B97F4A7C15>>(64-knownBits)]
	if known.key != key {
		known.key = key
		known.value, _ = t.Lookup(a.IP.Netip())
	}
	return known.value
}
