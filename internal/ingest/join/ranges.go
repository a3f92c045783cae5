package join

import (
	"github.com/gaissmai/bart"

	"github.com/leasemap/leasemap/internal/base/address"
)

// A rangeMap has a value for each of some ranges, and finds the longest that covers an address.
type rangeMap[T any] struct {
	networks []*bart.Table[*T] // By number. Any may be nil.
	size     int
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
		m.size++
	}
	return value
}

// around returns the value of the longest range that covers a and is wider, or nil.
func (m *rangeMap[T]) around(a *address.Address) (value *T) {
	switch t := m.network(a.Network); {
	case t == nil:
	case !a.IsRange():
		value, _ = t.Lookup(a.IP.Netip())
	case int(a.HostBits) < a.MaxHostBits():
		value, _ = t.LookupPrefix(a.Widen(int(a.HostBits) + 1).Prefix())
	}
	return value
}
