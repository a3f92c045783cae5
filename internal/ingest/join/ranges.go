package join

import (
	"math"

	"github.com/gaissmai/bart"

	"github.com/leasemap/leasemap/internal/base/address"
)

// A rangeMap has a value for each of some ranges, and finds the longest that covers an address.
type rangeMap[T any] struct {
	networks []*bart.Table[*T] // By number. Any may be nil.
	size     int
	// hasWide says that some range has addresses that don't fit in a word.
	hasWide bool
	// flat has the IPv4 ranges again. A new range empties it, and it is made anew once the tries
	// have been asked as often as there are ranges. So it never costs more than it spares.
	flat  flatRanges[T]
	asked int
}

// flatRanges cuts the narrow addresses into stretches that have one longest range, or none. A
// trie has five or so cache misses for a lookup, one after the other.
type flatRanges[T any] struct {
	// firsts has the name of each stretch's first address, in order. The first is zero.
	firsts []endWord
	values []*T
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
		m.hasWide = m.hasWide || !isNarrow(&r)
		m.size, m.flat, m.asked = m.size+1, flatRanges[T]{}, 0
	}
	return value
}

// around returns the value of the longest range that covers a and is wider, or nil.
func (m *rangeMap[T]) around(a *address.Address) (value *T) {
	switch t := m.network(a.Network); {
	case t == nil || !m.hasWide && !isNarrow(a):
	case !a.IsRange() && isNarrow(a) && m.isFlat(1):
		var places [1]uint32
		m.flat.locate(places[:], []endWord{narrowName(a)})
		value = m.flat.values[places[0]]
	case !a.IsRange():
		value, _ = t.Lookup(a.IP.Netip())
	case int(a.HostBits) < a.MaxHostBits():
		value, _ = t.LookupPrefix(a.Widen(int(a.HostBits) + 1).Prefix())
	}
	return value
}

// isFlat reports whether flat can be used for n lookups.
func (m *rangeMap[T]) isFlat(n int) bool {
	if m.flat.firsts == nil {
		if m.asked += n; m.asked > m.size {
			m.flatten()
		}
	}
	return m.flat.firsts != nil
}

func (m *rangeMap[T]) flatten() {
	type open struct {
		until endWord
		value *T
	}
	f, around := &m.flat, []open{{until: math.MaxUint64}}
	f.cut(0, nil)
	closeUntil := func(name endWord) {
		for n := len(around) - 1; around[n].until <= name; n-- {
			f.cut(around[n].until, around[n-1].value)
			around = around[:n]
		}
	}
	for n, t := range m.networks[:min(len(m.networks), int(narrowNetworks))] {
		if t == nil {
			continue
		}
		for p, value := range t.AllSorted4() { // A range comes before those inside it.
			first := narrowName(&address.Address{IP: address.IPFrom(p.Addr()), Network: address.Network(n)})
			closeUntil(first)
			f.cut(first, value)
			around = append(around, open{first + 1<<(32-p.Bits()), value})
		}
	}
	closeUntil(nameMask + 1)
}

// cut starts a stretch, in place of the last if that would be empty.
func (f *flatRanges[T]) cut(first endWord, value *T) {
	if n := len(f.firsts) - 1; n >= 0 && f.firsts[n] == first {
		f.firsts, f.values = f.firsts[:n], f.values[:n]
	}
	f.firsts, f.values = append(f.firsts, first), append(f.values, value)
}

// locate sets places, which must be zero, to the stretches of as many names. The searches go
// in step, so that their cache misses overlap.
func (f *flatRanges[T]) locate(places []uint32, names []endWord) {
	firsts := f.firsts
	for n := uint32(len(firsts)); n > 1; n -= n / 2 {
		for i, name := range names {
			places[i] += n / 2 & -uint32(oneIf(firsts[places[i]+n/2] <= name))
		}
	}
}
