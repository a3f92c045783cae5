package join

import (
	"math"
	"math/bits"
	"slices"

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
	// guides, by space, spare a search most of its steps.
	guides [spaceMask>>spaceAt + 1]guide
}

// A guide cuts the numbers of one space into even parts, from where its stretches begin, and has the
// stretch in which each part starts. One more follows, that of the space's last number.
type guide struct {
	from      uint32
	shift     uint8
	stretches []uint32
}

// bounds returns the first and the last stretch that a number may be in.
func (g *guide) bounds(number uint32) (first, last uint32) {
	var part uint64
	if number >= g.from {
		part = min(1+uint64(number-g.from)>>(g.shift&31), uint64(len(g.stretches)-2))
	}
	return g.stretches[part], g.stretches[part+1]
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
	for space := range f.guides {
		f.guides[space] = f.guide(endWord(space) << spaceAt)
	}
}

func (f *flatRanges[T]) guide(space endWord) (g guide) {
	stretchOf := func(number uint64) uint32 {
		after, _ := slices.BinarySearch(f.firsts, space+endWord(min(number, math.MaxUint32))+1)
		return uint32(after - 1)
	}
	first, last := stretchOf(0), stretchOf(math.MaxUint32)
	g.stretches = []uint32{first}
	if first < last {
		g.from = uint32(f.firsts[first+1])
		extent := uint32(f.firsts[last]) - g.from
		g.shift = uint8(min(bits.Len32(extent/(last-first)), 31))
		for part := range uint64(extent>>g.shift) + 1 {
			g.stretches = append(g.stretches, stretchOf(uint64(g.from)+part<<g.shift))
		}
	}
	g.stretches = append(g.stretches, last)
	return g
}

// cut starts a stretch, in place of the last if that would be empty.
func (f *flatRanges[T]) cut(first endWord, value *T) {
	if n := len(f.firsts) - 1; n >= 0 && f.firsts[n] == first {
		f.firsts, f.values = f.firsts[:n], f.values[:n]
	}
	f.firsts, f.values = append(f.firsts, first), append(f.values, value)
}

// locate sets places to the stretches of as many names. The searches go in step, so that their cache misses overlap.
func (f *flatRanges[T]) locate(places []uint32, names []endWord) {
	firsts, widest := f.firsts, uint32(0)
	for i, name := range names {
		first, last := f.guides[name&spaceMask>>spaceAt].bounds(uint32(name))
		places[i], widest = first, max(widest, last-first)
	}
	end := uint32(len(firsts) - 1)
	for n := widest + 1; n > 1; n -= n / 2 {
		for i, name := range names {
			at := min(places[i]+n/2, end)
			places[i] += (at - places[i]) & -uint32(oneIf(firsts[at] <= name))
		}
	}
}
