package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A source with an unbounded scope can't know all the addresses that it will lease. As it is passed over, its scope takes in all that
// are no other source's. Those are ordinary parts, so all that Doubts promises holds for them.

// untilReturn is the leavesAt of such a part.
const untilReturn = hop.Forever - 1

// SpreadScope widens a source's scope, if that is unbounded, as the source is passed over. Others are the sources that are not retired.
func (t *Table) SpreadScope(source string, others []string, fixedBefore hop.Time) {
	s := t.scopes[source]
	if s == nil || !slices.ContainsFunc(s.parts, func(p scopePart) bool { return p.open }) {
		return
	}
	taken, parts := t.takenBy(others, fixedBefore), slices.Clone(s.parts)
	for _, p := range s.parts {
		if p.open {
			taken.gapsIn(p.addr, func(gap address.Address) bool {
				parts = append(parts, scopePart{addr: gap, from: fixedBefore, leavesAt: untilReturn})
				return len(parts) <= maxScopeParts
			})
		}
	}
	all := s.all
	if len(parts) > maxScopeParts {
		all, parts = scopePart{from: min(all.from, fixedBefore), leavesAt: untilReturn}, parts[:len(s.parts)]
	}
	t.setScope(source, newScope(all, parts))
}

// GatherScope follows a source's return at a time. What SpreadScope added leaves once its progress passes that.
func (t *Table) GatherScope(source string, now hop.Time) {
	s := t.scopes[source]
	if s == nil || s.leavesAt == hop.Forever {
		return
	}
	parts := append(slices.Clone(s.parts), s.all)
	for i := range parts {
		if parts[i].leavesAt == untilReturn {
			parts[i].leavesAt = now
		}
	}
	t.setScope(source, newScope(parts[len(s.parts)], parts[:len(s.parts)]))
}

// takenBy returns the addresses of some sources: their scopes, less whole ranges. One
// that may lease every address has only the IPs that it holds at a time.
func (t *Table) takenBy(sources []string, at hop.Time) *scope {
	var parts []scopePart
	var unbounded []string
	for _, name := range sources {
		s := t.scopes[name]
		everyAddress := func(p scopePart) bool { return !p.whole && int(p.addr.HostBits) == p.addr.MaxHostBits() }
		if s == nil || slices.ContainsFunc(s.parts, everyAddress) {
			unbounded = append(unbounded, name)
			continue
		}
		for _, p := range s.parts {
			if !p.whole && p.leavesAt == hop.Forever {
				parts = append(parts, p)
			}
		}
	}
	if len(unbounded) > 0 {
		chosen := t.oneOf(unbounded)
		for ip := range t.heldIn(func(e *event) bool { return e.party != 0 && chosen(e.source) }, at) {
			parts = append(parts, scopePart{addr: ip})
		}
	}
	return newScope(noAddress, parts)
}

// gapsIn yields the widest prefixes of a range that have no address of the scope, until yield returns false.
func (s *scope) gapsIn(r address.Address, yield func(address.Address) bool) bool {
	if from, _ := s.has(r, true); from != hop.Forever {
		return true
	}
	first, _ := slices.BinarySearchFunc(s.parts, r, func(p scopePart, r address.Address) int { return compareStarts(&p.addr, &r) })
	if first == len(s.parts) || !r.Covers(s.parts[first].addr) {
		return yield(r)
	}
	r.HostBits--
	upper := r
	upper.IP[len(r.IP)-1-int(r.HostBits/32)] |= 1 << (r.HostBits % 32)
	return s.gapsIn(r, yield) && s.gapsIn(upper, yield)
}
