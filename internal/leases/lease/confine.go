package lease

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A region's copy is one source, whose progress is that of the region's slowest. While that one is awaited, the region
// says how far the rest have got, and where the awaited may lease. The copy's scope then counts only from the rest's
// progress, apart from those addresses. So if the copy is passed over, no others are in doubt.

// DoubtsOf returns the doubts that there would be if some sources, sorted by name, were passed over. It is for the writer.
func (t *Table) DoubtsOf(lags []Lag) *Doubts { return t.newDoubts(lags) }

// Within returns, as a packed scope, the addresses in some shared ranges that are in doubt, and from when.
func (d *Doubts) Within(ranges []netip.Prefix) []byte {
	var parts []scopePart
	for i, l := range d.Sources() {
		s := cmp.Or(d.scopes[i], everywhere)
		for _, prefix := range ranges {
			r := address.FromPrefix(address.Shared, prefix)
			if from, _ := s.has(r, true); from != hop.Forever {
				parts = append(parts, scopePart{addr: r, from: max(l.Fixed, from)})
			}
			for _, p := range s.parts {
				if r.Covers(p.addr) {
					parts = append(parts, scopePart{addr: p.addr, whole: p.whole, from: max(l.Fixed, p.from)})
				}
			}
		}
	}
	if len(parts) > maxScopeParts/2 {
		return nil
	}
	return newScope(noAddress, parts).pack()
}

// Confine takes a source's word that it changes nothing in its ranges before a time, apart from the addresses that Within gave.
// It never widens a doubt, and does nothing if the source has said more already, or while its scope is changing.
func (t *Table) Confine(source string, ranges []netip.Prefix, before hop.Time, except []byte) bool {
	old := t.scopes[source]
	doubted, err := unpackScope(except)
	if err != nil || old == nil || old.all != noAddress || old.leavesAt != hop.Forever {
		return false
	}
	parts := slices.Clone(old.parts)
	for _, prefix := range ranges {
		r := address.FromPrefix(address.Shared, prefix)
		if from, _ := old.has(r, true); from > before {
			return false
		}
		parts = slices.DeleteFunc(parts, func(p scopePart) bool { return r.Covers(p.addr) })
		parts = append(parts, scopePart{addr: r, from: before, leavesAt: hop.Forever})
	}
	for _, p := range doubted.parts {
		from, _ := old.has(p.addr, !p.whole)
		if p.from, p.leavesAt = max(p.from, from), hop.Forever; p.from < before {
			parts = append(parts, p)
		}
	}
	// A doubt that was narrower than the one that takes its place may be older too.
	for _, p := range old.parts {
		if from, _ := doubted.has(p.addr, !p.whole); max(p.from, from) < before {
			p.from = max(p.from, from)
			parts = append(parts, p)
		}
	}
	t.setScope(source, newScope(noAddress, parts))
	return true
}
