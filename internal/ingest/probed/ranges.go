package probed

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// An interval is the time in which an address had a probe. It is zero if it never had one.
type interval struct{ since, until hop.Time }

// or returns the span that ends last, and of two such the longer.
func (s interval) or(o interval) interval {
	if o.until > s.until || o.until == s.until && o.since < s.since {
		return o
	}
	return s
}

// A key is an address as a number. IPv4 is IPv4-mapped.
type key struct{ high, low uint64 }

func keyOf(a netip.Addr) key {
	b := a.As16()
	return key{binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])}
}

func (k key) less(o key) bool { return k.high < o.high || k.high == o.high && k.low < o.low }

func (k key) compare(o key) int {
	if k.high != o.high {
		return cmp.Compare(k.high, o.high)
	}
	return cmp.Compare(k.low, o.low)
}

// ranges are the prefixes of one network. Any two of them are apart, or one holds the other.
type ranges struct {
	// entries ascends, with wider ones first. firsts has their first addresses, close together for the search.
	entries []entry
	firsts  []key
}

type entry struct {
	first, last key
	// The span includes those of the entries around this one, of which outer is the narrowest, or -1.
	interval
	outer int
}

func (rs *ranges) add(p netip.Prefix, s interval) {
	first, hostBits := keyOf(p.Addr()), p.Addr().BitLen()-p.Bits()
	last := key{first.high | (1<<max(0, hostBits-64) - 1), first.low | (1<<hostBits - 1)}
	rs.entries = append(rs.entries, entry{first: first, last: last, interval: s})
}

func (rs *ranges) sort() {
	slices.SortFunc(rs.entries, func(a, b entry) int {
		if order := a.first.compare(b.first); order != 0 {
			return order
		}
		return b.last.compare(a.last)
	})
	all := rs.entries
	rs.entries, rs.firsts = all[:0], make([]key, 0, len(all))
	for _, e := range all {
		if e.outer = rs.holder(len(rs.entries)-1, e.first); e.outer >= 0 {
			outer := &rs.entries[e.outer]
			if e.interval = e.or(outer.interval); outer.first == e.first && outer.last == e.last {
				outer.interval = e.interval
				continue
			}
		}
		rs.entries, rs.firsts = append(rs.entries, e), append(rs.firsts, e.first)
	}
}

// holder returns the narrowest entry that holds k, or -1, given the last that starts by k.
func (rs *ranges) holder(i int, k key) int {
	for i >= 0 && rs.entries[i].last.less(k) {
		i = rs.entries[i].outer
	}
	return i
}

// A finder searches on from the last address that it was given, in growing steps.
type finder struct {
	*ranges
	// next is the first entry that starts after that address.
	next int
}

func (f *finder) find(k key) interval {
	firsts, low := f.firsts, f.next
	if low > 0 && k.less(firsts[low-1]) {
		low = 0
	}
	step := 1
	for ; low+step <= len(firsts) && !k.less(firsts[low+step-1]); step *= 2 {
		low += step
	}
	for step /= 2; step > 0; step /= 2 {
		if low+step <= len(firsts) && !k.less(firsts[low+step-1]) {
			low += step
		}
	}
	f.next = low
	if i := f.holder(low-1, k); i >= 0 {
		return f.entries[i].interval
	}
	return interval{}
}
